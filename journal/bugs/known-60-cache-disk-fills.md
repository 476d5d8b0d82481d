# A wiped sequencer filled its cache's disk while it caught up

Found by a model in the [run at 50,000 trades a second](../fifty-thousand.md).

**Cause.** Deriving the index sorts the keys in scratch files of 33 bytes each. They went to the cache's disk, which was checked only for the index's 10.

**Fix.** Scratch files that would take over half of that disk's free space go to the keys' disk, if it has more.

**Test.** `scratch_files_that_would_fill_the_caches_disk_go_to_a_larger_one`. The large run was not repeated.

**What remains.** In that run the leader also cut its log for want of disk, so a second snapshot followed. Such a member may not catch up until the load falls.
The log that grows during a transfer must be kept somewhere. Keeping it regardless would fill the leader's disk, and refusing trades meanwhile would let one node stop the cluster.
So the leader needs room for that log. `the_log_that_grows_while_a_member_is_sent_a_snapshot_is_kept_for_it` is expected to fail.
