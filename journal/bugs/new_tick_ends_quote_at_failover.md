# After a new tick, a change of leader ends a quote

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A quote off the tick stood until its exchange's leader restarted, and then ended as `cancelled`.

**Cause, inferred.** The new leader judges the restated price as a new one, and the desk withdraws the quote when that is refused.

**Test.** `tests/repro/new_tick_ends_quote_at_failover.py`, which is expected to fail.
