# A sequencer forgot the heights that its log had jumped over

A model found it by reading, and a test of the state machine shows it.

**How it showed.** A [restore that lost only a cancel](cancel_lost_as_all_reboot.md) is proven by a gateway or an exchange that shows a height which the log jumped over. A replica that had loaded a later snapshot, or had seen 1,024 more jumps, took that height for one of its own. So a late witness ended no order.
Replicas could not come to differ in their state, as only a leader's proposals depend on the jumps.

**Cause.** `Heights` was in no snapshot, and had a limit.

**Fix.** From format level 2, a snapshot has them in the file `heights`. The limit is gone.

**Cost.** Eight bytes in memory and in each snapshot for each jump, which is at most one for every two blocks. A sound log jumps only after an outage or when it is very busy.

**Test.** `a_height_that_the_log_jumped_over_is_missed_after_many_more_jumps_and_a_snapshot`.
