# A leader whose nullifier index hung kept the lead

A model that did not write the code found it on real processes. The disk of the leading sequencer's `cache.dir` stopped answering reads. Every trade ended as unknown, while the status said `accepting`.

**Cause.** Actions hung in their look-ups, before the log. A replica measured only entries that were already in it.

**Fix.** Each second, every sequencer looks up 32 random nullifiers on its workers, and then waits for its core. After 5 s without an answer it lacks `lookups`, is not ready, and hands over.

**Tests.** `tests/repro/hung_core_keeps_leader.py` hangs the core. The finder's script needs `bindfs`, so CI does not have it.

**Cost.** Up to 32 reads a second, and about 8 s until the hand-over.
