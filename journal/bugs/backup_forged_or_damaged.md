# A backup could be forged, confirmed guesses, and copied damage

A model found these.

| How it showed | Cause | Fix |
|---|---|---|
| The thief of a sequencer could write a backup that a restore would use, with nodes' settings of the thief's choice. | The data key was the only key of a backup, and every sequencer holds it. | The ledger admin's key signs each manifest with its number. That key is on no node, and is never replaced. |
| An object's name confirmed a guess at its contents. | The name had a plain hash. | The hash has a key, which is derived from the admin's. |
| A sound backup was replaced by one with damaged blocks. | Only a replica can check its append-only files, and none was asked to. | The replica checks and mends the new bytes first. If it cannot, the earlier backup stays. |

**What failed.** The first fix skipped the check whenever two replicas had the same new bytes. Its test damaged every ledger replica alike, and the backup took the damage.
That can really happen, because a ledger replica that catches up accepts damage which nobody can mend. A ledger replica now always checks, which costs one more read of the new records.
Sequencers keep the comparison. They accept no damaged byte from each other, and can only check a file whole.

**Tests.** `a_data_key_forges_no_backup_and_a_name_confirms_no_guess` and `damage_that_a_replica_has_not_noticed_replaces_no_backup`. No test damages a sequencer's file under a backup.

**What remains.** Whoever can write to the place can put an older backup back. A restore shows its time before it changes anything.
