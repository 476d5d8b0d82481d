# No backup was made while the sequencers had no majority

A model found it by reading.

**How it showed.** The ledger went on making final blocks, with deposits, exits and the last batches, and no backup saved them.

**Cause.** A backup held both groups at one moment. Without a majority, no sequencer can show that it has every receipt, so its image could be older than the backup's.

**Fix.** The new manifest has a new image of the ledger, and the earlier backup's image of the sequencers, with that one's time, era and data key. So no format changes. The command still fails, and `BackupStale` still pages.

We first rejected this, as its restore may need a rebuild. But that is so only if the ledger has a batch beyond the old image, and a restore of the old backup would then give up that final batch. A restore with an export goes the same way.

**Test.** `tests/repro/no_backup_without_majority.py`, and `later_ledger_beside_old_sequencers.py` for the restore.

**Cost.** If the sequencers stay away until the chain freezes, the backup has the frozen chain, and the place no longer has one from before.
