# A wait for a larger bond is reported as a backlog

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** After a prover's outage of several exit delays, trades stayed refused as too many batches were waiting. `operator bond` cured it at once.

**Cause, traced by reading.** Rule C5 refuses so late a batch unless the bond can pay for it. Admission has no cause for that, and names a backlog.

**Test.** `tests/repro/late_batch_waits_for_bond.py`, which is expected to fail.
