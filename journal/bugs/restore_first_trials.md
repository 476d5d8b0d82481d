# The first trials of backups and restores found seven faults

A model that had not written the code found them, before any release had it.

| How it showed | Fix |
|---|---|
| With keys from before a rotation, a restore wrote everything, and then waited for ever | A backup has the hash of each key in use, and a restore first names the file that lacks one |
| A follower that was left running backed up the half-restored cluster. The restore could then neither finish nor be repeated | A follower makes no backup while a restore is unfinished |
| `--check` could not mend a damaged manifest | If a piece opens under the cluster's key, the place is its own, and a whole new backup is made |
| A check beside a follower called a piece missing that the follower had just merged | The check goes on with the later manifest |
| A restore did not say that lost receipts cost bond | It does |
| A directory from before a removal had revoked certificates, so the restored cluster never came up | A restore certifies every node anew |
| The restored data stayed in the operator's directory, and went to the hosts again with a later copy of a folder | The last step deletes it |

**Tests.** `a_later_backup_keeps_what_is_sound_and_mends_what_is_not`, and the restore from S3, in `crates/cli/tests/cluster/backups.rs`.
