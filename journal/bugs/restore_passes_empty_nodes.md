# A restore gave up its own backup's receipts when a restored node started without its data

A model found it on real processes, in changes after 0.5.0.

**Promise.** docs/backups.md: "Receipts from before the backup settle as promised". Also docs/recovery.md#a-disk-has-failed: "A group whose disks are all empty or unmounted waits for you".

**How it showed.** A backup held a receipted payment that had not settled. After steps 4 and 5 of the restore, the only sequencer first started with its data disk unmounted. Step 6 rebuilt the sequencers from the ledger, although there was no `--export`, and exited 0 with `restored: true`. The payment was gone. The next backup to the same place replaced the one that had it, as a rebuild counts as the operator's order. With the ledger's disk unmounted too, the chain began again from genesis, took trades, and step 6 still reported the backup's final height as restored. That backup was kept.

**Cause.** Two parts, in `crates/cli/src/cluster/restore`.
1. `folders::fill` does not write `founded` into the folders that it fills, and the directory's copies never had it. So a restored group without its data passes for new.
2. `opening::open_for_trading` never checks that the running nodes have the backup: neither that the ledger has its final block, nor that the sequencers continue its log. It always calls `rebuild(.., true)`. By reading, that would also order a new log for sequencers that waited as `ALL_EMPTY`, so part 1 alone does not save the receipts. `delete_shipped_data` then deletes the local copies.

By reading, one unmounted disk is also enough in a ledger of three if the restore had `--export`, as only the first replica then gets data.

**Fix.** The restore writes `founded` into each replica's folder, so an empty group waits. Its last step goes on only once a replica of each group is ready, and fails with advice if a group is all empty. So it never orders a new log.

**Cost.** None.

**Tests.** `tests/repro/restore_passes_empty_nodes.py`, also with `ledger`.
