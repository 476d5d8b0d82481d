# A pipelined setting loses to an earlier call

A model found it on real processes, in changes that had not been released. It broke the promise in `docs/quoting.md` that changes of a name take effect in their order.

**How it showed.** With 64 calls on their way on one connection, 93% of settings were refused as cancelled.

**Cause.** `Dater::date` in `serve/arrivals.rs` can date a request before the one ahead of it. `is_latest_change` then takes it for the older.

**Fix.** Calls are ordered by their latest possible arrival again. The earliest counts only for a call's deadline, and against a cancel of all.

**Tests.** `tests/repro/pipelined_setting_refused.py`.
