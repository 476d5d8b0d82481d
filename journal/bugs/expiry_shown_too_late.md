# An order expires before the time that it shows

A model found it on real processes, in 0.5.0.

**How it showed.** With blocks of 5 s, an order for 10 s ended 9 s before its `expires_at`.

**Cause, inferred.** That field comes from the signed height, while the order ends at its ticket's deadline.

**Fix.** An order's summary now has its ticket's deadline, and `expires_at` shows that.

**Cost.** Summaries are eight bytes longer. Those of 0.5.0 are still read, but 0.5.0 cannot read the new ones.

**Test.** `tests/repro/expiry_shown_too_late.py`.
