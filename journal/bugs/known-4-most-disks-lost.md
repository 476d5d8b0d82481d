# Losing most of a group's disks loses receipts

Known since the replicated log was designed. No fix is possible: a receipt means that a majority has the action, and if all of those disks are gone, no node has it.

What can be done is to lose no more than that, and to say so.

- Disks that are only not mounted are [left alone](archive_erased_without_log_disk.md).
- Batches that a [builder](backup_behind_builder.md) or the [ledger's pool](rebuild_overtaken_by_pool.md) still holds settle first.
- Nothing is [answered](behind_sequencers_answer.md) from a history that differs from the ledger's, and a [ledger](ledger_backup_forgotten.md) that has lost blocks stops trading.
- What is confirmed after [a rebuild](backup_undoes_rebuild.md) or [`trust_disk`](trust_disk_old_disk_returns.md) is not lost when an old disk returns.

A backup that lacks only the open batch is noticed [while a gateway remembers](young_backup_lacks_receipt.md) one of its receipts. A lost receipt is broken, and can be challenged.

**Tests.** `sequencers_that_lost_every_disk_go_on_and_a_lost_receipt_is_paid_for` shows the loss, and that the bond pays for it. `commands_outlast_the_loss_of_both_disks_that_hold_them` is expected to fail.

Keeping more copies only moves the limit: waiting for all three disks would let one slow member stop every trade, and no number of copies outlasts the loss of all of them.
