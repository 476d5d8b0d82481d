# Sequencers gave receipts, and then let the rollup freeze

A model found it. Sequencers woke ten blocks before a waiting deposit would freeze the rollup. They gave three receipts, and kept that batch open until it froze.

**Cause.** Sealing and admission knew the exit delay, but not how much of it an inbox entry had used.

**Fix.** From format level 2, the ledger's status says when its final block has an entry that has waited for over half of the delay. The leader then refuses trades, and seals each batch within a block, a fence's too.
It goes by the final block, so that no reorganization can bring the danger back after trading has resumed.

**Tests.** `tests/repro/receipts_just_before_freeze.py`, and `near_a_freeze_the_open_batch_is_sealed_within_a_block_and_nothing_is_admitted`.

**Cost.** After such an outage, trading resumes about five blocks later. The status has a new field.

**Weighed and dropped.** A new cause of refusal would be a message that wallets of 0.5.0 cannot decode. So the cause is `posting_backlog`, and the cluster's status gives the reason.
