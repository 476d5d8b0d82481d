# A restore onto new hosts drops the markets' homes

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** Two markets with different homes had the same one afterwards, with no warning.

**Cause, traced by reading.** The restore numbers the exchanges anew, and drops each home whose name is gone.

**Test.** `tests/repro/restore_drops_homes.py`, which is expected to fail.
