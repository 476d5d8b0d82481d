# A repeated cancel of all ends later orders

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** The first call got 504, and took effect afterwards. Its repeat ended an order that had been placed since.

**Cause, traced by reading.** The desk saves no outcome for a call that has timed out, although its sweep goes on.

**Test.** `tests/repro/repeated_cancel_all_sweeps_again.py`, which is expected to fail.
