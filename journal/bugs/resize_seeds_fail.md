# Three of 1,000 simulator seeds that resize a group failed

A campaign of the [simulator](../simulator.md) found them, and a model traced them. None lost a receipt or gave a wrong answer.

**99533074178 and 99533074950: the run was too short.** Every trade that met a healthy cluster got a receipt, but only 28 did, and the check wants 30. A resize waits until every member is back, and another fault had kept one down past its own time.
In each seed the resize ended about 3 s after the last node was up and had its links. The calm was counted from the planned end of the storm, so little of it was left.

**Fix.** The calm now begins when the resize ends. The old check also limited how late a resize could be, to about 6 s after the storm, depending on how many trades were drawn. That is now a check of its own, which counts from when the other faults really ended.

**Test.** `a_resize_that_must_wait_for_the_storm_to_end_is_followed_by_a_whole_calm`.
