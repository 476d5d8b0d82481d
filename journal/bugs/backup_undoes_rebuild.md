# One restored sequencer undid a rebuild

Reasoned by a model when rebuilds were written, and shown on real processes by another.

**Cause.** A group that has lost its disks starts its terms again, so a disk from before outranked it.

**Fix.** Each rebuild starts an [era](../rebuilding-sequencers.md#a-backup-that-comes-back-later), and a disk of an earlier one counts as lost. The first version of that fix put the era into
version 3 of the snapshot, so a released snapshot of a rebuilt group would not have opened. It is now in version 4, and [earlier rebuilds begin no era](upgrade_after_rebuild.md).

**Tests.** `a_backup_from_before_a_rebuild_does_not_outvote_the_rebuilt_group`, and `tests/repro/backup_undoes_rebuild.py`.

**Cost.** A member that was down during a rebuild copies everything again.
