# A timer fires early after an outage

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** Both followers were paused for 5 s. A timer of 10 s that was set just afterwards fired in 5.9.

**Cause, inferred.** The log's clock goes on from when its last entry was applied, which leaves the outage out. It jumps forward at the next block. The lag itself was measured.

**Test.** `tests/repro/timer_fires_early.py`, which is expected to fail.
