# Sequencers on old disks overwrote the only backup

Two models found it. A receipt that only the backup still had was broken after a restore.

**Cause.** The backup compared the logs' last positions, which sort by term first. Old disks hold an election as they start, so their shorter log counted as later.

**Fix.** The new image must be at least as long, and the sequencer must still have the backup's last entries with the same contents. Only a rebuild, which starts a new era, lifts that.
Equal positions are not enough, as old disks can use a term and an index again. For that reason the ledger's earlier entries are now reused only if their contents match too.

**Test.** `tests/repro/old_sequencers_overwrite_backup.py`. The second finder's script, in which all three disks go back without `trust-disk`, passed too.

**Cost.** Each backup reads its last piece of entries from both groups again. Sequencers that go on from an old disk without a rebuild need a new place.

**What remains.** If the sequencers have deleted those entries, the backup goes by the log's length and by whether they know themselves to be behind. A rollback that nobody noticed, and that has since traded past the backup's end, then replaces it.
From format level 2, [the earlier backup is then kept](compacted_rollback_replaces_backup.md).
