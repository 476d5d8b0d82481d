# Leads on storage, rejoining and the sequencers

Models read these in the code or saw them once. "Read" means that the result was not checked by a run. [Another list](settlement.md) has those on look-ups and builders.

| Lead | What was done | Result |
|---|---|---|
| Of five members, one dies just after voting for itself, and the survey then waits for a dead one | Ran its test | Fixed earlier. `a_member_that_died_as_a_candidate_rejoins_three_of_five_and_keeps_its_promise` |
| `/ready` stays 200 on a follower that has fallen far behind | Read | Fixed earlier. Such a member says how many seconds it is behind |
| Sequencers on a very recent backup never compare their batches with a builder's | Ran `backup_behind_builder.py` | [Fixed earlier](../bugs/backup_behind_builder.md) |
| A backup that lacks only unsealed receipts is not noticed | Reproduced | [Fixed](../bugs/young_backup_lacks_receipt.md), unless the gateways restart too or are away |
| A builder inside a sequencer reads only that one's batch files, and a damaged one is not mended | Read, and wrote a test | True, and [open](../bugs/damaged_batch_file.md) |
| A leader with a damaged data key commits entries that no follower can read | Read, and wrote a test | [Fixed](../bugs/damaged_data_key.md) for each key file that this release writes |
| After one failed `unlink`, a replica deletes no more log | Read | Fixed earlier. It tries again every 5 s |
| Calls between replicas carry no group id | Read | Fixed earlier. Each call names its group |
| A rebuild puts the charter back to that of genesis | Read | Fixed earlier. The order carries the ledger's charter |
| Anyone can replay the pieces of a batch that a rebuild gave up | Ran `cut_off_builder_overtakes.py` | [A fence](../bugs/cut_off_builder_overtakes.md) rules that out |
| `cluster rebuild` finds no leader with two backups from before an earlier rebuild | Read, and a script showed the same with two empty disks | [It now says](../bugs/rebuild_with_one_disk_left.md) what each waits for |
| Parts stay on a retired cold disk | Found the cause by reading, and wrote a test | [Fixed](../bugs/retired_disk_keeps_parts.md) |
| A joining sequencer takes its group for unbroken before it has caught up | Read, and wrote a test | [Fixed](../bugs/unbroken_before_catching_up.md) |
| Two of three sequencers go back to a backup while a cut-off third runs on, and no builder is awaited | Read | True. It is a case of [losing most disks](../bugs/known-4-most-disks-lost.md). A gateway's receipt still shows the loss |
| After an outage of ten minutes, resends on earlier notes are refused for good | Read | True, and meant: such a log may be a backup that has [lost refusals](../bugs/refusal_after_rebuild.md). The action must be signed again |
| While a fence waits for a prover or for funds, the status names only the fence | Read | True, and left |
| With a stale data key, a sequencer advises repairing the disk | Read | True, and left. Its error names the key before that advice, and no data is discarded |
| A ledger's backup that was copied with its links followed does not start | Not tried | The manual says to keep the links |
| A sequencer ignores a gateway's receipt if it is above the ledger's head, or under a key that it has yet to learn of | Read | True, and left. That backup then goes unnoticed, as with no gateway |
| If the ledger has gone back too, a rebuild may not give up a gateway's receipt | Read | True until the ledger has passed the receipt's height. Trading is not meant to resume on such a ledger |
| No receipt for 60 s after a rebuild, seen twice | Ran that script on builds from before and after the fixes | Not a bug. It marked first copies as resends, which are [refused on earlier notes](../bugs/refusal_after_rebuild.md). Without that mark it passed |
| A power cut a second after a restore with `cp -a` left all three sequencers damaged | Seen once | Probably the copy was not on disk yet. The manual now says to run `sync` |
| A returning gateway's new receipt may replace the lost one before it is compared, or a rebuild's fence may race the leader's own entry | Read | Not tried |
