# No backup is made while the sequencers have no majority

A model found it by reading. Open.

A backup holds both groups at one moment. Without a majority, no sequencer can show that it has every receipt, so its image could be older than the backup's.
A later ledger beside the backup's old sequencers is no better. Its restore would need a rebuild, which gives up receipts that the old backup keeps.

So the command fails, the earlier backup stays whole, and `BackupStale` pages. No receipts are given meanwhile, and `veil ledger export` saves the new final blocks for `restore --export`.

**What a fix would take.** The backup could hold such an export beside its two images. That changes the manifest's format, and it has not been tried.

**Test.** `tests/repro/no_backup_without_majority.py`, which is expected to fail.
