# A restored ledger went unnoticed, and receipts were given that could not settle

Found by a model, testing the released code on real processes.

**How it showed.** The ledger went back to a backup that lacked a final deposit. Once it had made as many blocks again, trades were taken, in batches that held the lost deposit.

**Cause.** Only heights and counts of batches were compared.

**Fix.** The log now has the hash of each final block that it observes. A leader takes trades and logs the ledger's news only while the ledger has that very block. `final_blocks.rs` follows
the ledger's hashes, and asks for a header only after a gap. `cluster rebuild` names the cause where it said that nothing was needed.

**Tests.** `a_ledger_that_has_lost_a_final_block_is_never_trusted_again_however_far_it_grows`, and `tests/repro/ledger_backup_forgotten.py`.

**Cost.** Version 3 of the log's entries and version 4 of the snapshot. A new leader refuses trades until it has seen the block that its predecessor saw. A ledger that has lost any final
transaction now stops trading until it is started on its latest data, even if the rollup had no part in that transaction.
