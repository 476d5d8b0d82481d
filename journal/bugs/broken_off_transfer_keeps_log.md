# A transfer that was broken off made the leader keep all its log

**Found by** CI, on a busy machine: `no_log_is_kept_for_an_empty_member_while_it_copies_the_bulk_of_the_growing_files` failed, and its message was cut. A model found these causes.
CI kept no files, so we do not know which was CI's.

**Cause.** A leader keeps no log for an empty member while each round halves what that member lacks. A round that was broken off, by a restart of the member or a lapse of the lease, counted
as one that had not gained. So the leader kept all its log for the rest of the bulk, up to its limit on free disk. No data was lost.

**Fix.** Only a round that ran to its end, or that the writes outran, is compared with the next. Each chunk also states again what log is needed, as a transfer that was replaced may end after its successor has begun.

**Test.** `no_log_is_kept_for_an_empty_member_whose_copying_of_the_bulk_was_broken_off` fails without the fix. No test forces two transfers to overlap.

**The tests were also wrong,** and that is the likelier cause, as it came about four times in sixteen runs on crowded cores. Their set-up wrote 200 commands at once to three members, with a slow transfer and no log kept.
They then gave up waiting for a snapshot on every member. By our reading a follower had fallen behind, and needed minutes for a transfer of its own.

Resent commands or a lagging snapshot could outrun the round, after which the leader rightly keeps its log. And with the test's process paused for 0.6 s every 4 s,
`an_empty_member_catches_up_although_the_log_is_cut_many_times_during_its_transfer_and_restore` failed four times in four. See [the changes](../changed-fault-tests.md#tests-that-assumed-a-quiet-machine).

**Cost.** One more round after each break.
