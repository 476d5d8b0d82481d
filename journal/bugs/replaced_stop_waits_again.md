# The replacement of a triggered stop waits again after a crash

A model found it on real processes, in 0.7.0.

**How it showed.** The exchange crashed as the replacement was logged. The new row waited for its stop again, and did not sell.

**Cause.** Nobody tells a desk of a trigger, so it copied the stop. Only the book's memory knew that the new row was to be triggered at once.

**Fix.** The desk reads a stop's row before it replaces it, and leaves a triggered stop out of the new ticket. The table could copy the trigger, but replicas of 0.7.0 would then compute another state.

**Cost.** Replacing a stop that waits takes one more round trip.

**What is left.** The book's memory still covers a trigger between that read and the replacement, and a row that the desk renews by itself. Such a stop waits again if every member also crashes within milliseconds of that row.

**Test.** `tests/repro/replaced_stop_waits_again.py`. That is a race, which the simulator's `the_replacement_of_a_triggered_stop_enters_after_its_whole_exchange_has_crashed` forces.
