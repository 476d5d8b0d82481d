# A wait for a larger bond is reported as a backlog

A model found it on real processes, in 0.5.0.

**How it showed.** After a prover's outage of several exit delays, trades stayed refused as too many batches were waiting. `operator bond` cured it at once.

**Cause, traced by reading.** Rule C5 refuses so late a batch unless the bond can pay for it. Admission has no cause for that, and names a backlog.

**Fix.** A builder notes when the ledger refuses its proof under rule C5, and tells the sequencers until that batch has settled. Their status passes it on, and `veil cluster status` and the operator's page then warn of it and name the command.

**Not chosen.** A new cause of refusal, which wallets of 0.5.0 could not read. Traders are still told of a backlog, which is true.

**Test.** `tests/repro/late_batch_waits_for_bond.py`.
