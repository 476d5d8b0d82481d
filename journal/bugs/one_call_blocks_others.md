# One order that cannot be funded holds up the others

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A large order needed funds on the note of a quote in a halted market. It got 503, and so did a small one behind it.

**Cause, traced by reading.** Those funds count as available, so the order stays at the head of its asset's queue until its deadline.

**Test.** `tests/repro/one_call_blocks_others.py`, which is expected to fail.
