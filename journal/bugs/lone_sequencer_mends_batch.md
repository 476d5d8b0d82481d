# The only sequencer could not mend a damaged batch file

A model found it by reading, and another showed it on real processes.

**How it showed.** Sixteen bytes of an unsettled batch's file were overwritten while the sequencer was stopped. That batch, and every later one, never settled.

**Cause.** The log is cut long before a batch is final, the snapshot links the same file, and [there was no other replica to ask](damaged_batch_file.md).

**Fix.** A group's only replica writes each batch twice, and its snapshots link both files. Either is mended from the other, by a reader or by the regular check. That check also writes the spares that a group lacks after an upgrade or after it has shrunk.

**Cost.** A lone sequencer's unsettled batches take twice the writes and room, in its backups too. Larger groups pay nothing.

| Not chosen | Why |
|---|---|
| Keep the log until its batches are final | To replay one batch takes the state from before it, so an old snapshot would have to stay too |
| Mend from a builder | The receipts are at risk only when no builder has the batch |
| Keep the spare outside the snapshots | After a restore it could be another history's batch |

**What remains.** A lone replica does not start if a file of its snapshot is missing or has another length, and it has one copy of its log. Both are cases of [losing most disks](known-4-most-disks-lost.md).

**Test.** `tests/repro/lone_sequencer_mends_batch.py`.
