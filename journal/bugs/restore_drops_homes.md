# A restore onto new hosts drops the markets' homes

A model found it on real processes, in 0.5.0.

**How it showed.** Two markets with different homes had the same one afterwards, with no warning.

**Cause, traced by reading.** The restore numbers the exchanges anew, and drops each home whose name is gone.

**Fix.** Each old exchange's markets go to the new exchange in the same place. The check warns of each exchange that has no successor.

**Cost.** None.

**Test.** `tests/repro/restore_drops_homes.py`.
