# A token is checked too late, and only once

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** An order in a forbidden market got 409 and used up its id. Another was placed after its token had been revoked.

**Cause, traced by reading.** An order's own failure is returned before its permit is checked, and a waiting call keeps its permit.

**Test.** `tests/repro/token_small_slips.py`, which is expected to fail.
