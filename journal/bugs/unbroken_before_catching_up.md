# A replica took its group for unbroken before it had the group's log

Found by a model that read [the fix for rolling restarts](restart_with_dead_builder.md). It was not shown on real processes.

**Cause.** A starting member took the mark from the first survey. If the others then went back to backups before it had caught up, it kept the mark with an old log, and no builder was awaited.

**Fix.** It takes the mark only when its log reaches the floor, and only if the survey that gave the latest floor had one.

**Test.** `a_member_counts_as_unbroken_only_once_it_has_the_log_of_one_that_is`.

**Cost.** None that shows.
