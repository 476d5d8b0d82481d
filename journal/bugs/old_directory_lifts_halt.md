# An old copy of the cluster's directory lifts a halt

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** `cluster publish` from the copy gave no warning, and the halted market then traded.

**Cause, traced by reading.** Publishing logs every saved rule that differs from the log's. Rules have no revision to show which is later.

**Test.** `tests/repro/old_directory_lifts_halt.py`, which is expected to fail.
