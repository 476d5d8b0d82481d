# A move of the archive outlived its replica

**Found by.** A model. `an_archive_of_0_3_0_opens_with_its_disk_at_a_new_path_and_no_other_chain_can_use_that` failed once in 25 runs, as another chain's replica was refused with other words than it expects.

**Cause, by elimination.** That run's message was not kept. The test stops a replica and deletes the mark of its cold folder. The port is reserved, so the only other refusal there is that of a marked folder, and only a move writes that mark.
A move runs on a thread of its own, which went on after the replica had stopped and released its directories. It marks the folder before each part. A stop takes about 300 ms, so this needs a slow sync.

**Fix.** A replica that stops lets the present part finish, for at most five seconds, and begins no other.

**Tests.** `a_replica_that_has_stopped_moves_no_more_parts`. Its first two forms passed without the fix, as the move was over before the stop: one had callers to wait for, and the other had its disk in memory.
The first test's failure itself was not reproduced, and it now prints the refusal.
