# A post that waited in the ledger's pool overtook a rebuild

Found by a model, testing real processes.

**How it showed.** The sequencers lost their disks while a batch's pieces waited for small blocks. They were rebuilt and gave a receipt. The old batch then completed, and that receipt was broken.

**Cause.** A rebuild waited only for the builders that were running.

**Fix.** It also waits for three blocks that were made after it was ordered and hold no piece. And sequencers count as behind while the ledger takes in pieces though all their own batches are final,
which covers a backup that needs no rebuild yet.

**Tests.** `nothing_is_decided_while_the_ledger_takes_in_pieces_of_a_batch_that_the_log_has_not_sealed`, and `tests/repro/rebuild_overtaken_by_pool.py`.

**Cost.** A rebuild takes at least three blocks.

Pieces that reach the ledger later still are ruled out by [a fence](cut_off_builder_overtakes.md).
