# An order expires before the time that it shows

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** With blocks of 5 s, an order for 10 s ended 9 s before its `expires_at`.

**Cause, inferred.** That field comes from the signed height, while the order ends at its ticket's deadline.

**Test.** `tests/repro/expiry_shown_too_late.py`, which is expected to fail.
