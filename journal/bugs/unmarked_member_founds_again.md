# An empty group could be founded again, as a member had not left its mark

**Found by.** CI. A model traced it by reading.

**How it showed.** Three members were wiped, of which two should have had the mark that their group had been founded. In one of 95 runs on a full machine, one of those two did not wait for the operator.

**Cause.** A member left its mark at the end of catching up. But a member is ready as soon as it leads, and a follower acknowledges entries before it has caught up. So a group could confirm commands
while no member had a mark, and the test's first leader was sometimes stopped before it wrote one. A mark also held back only its own member, so two members with none could found a group that the third then joined.

**Fix.** A member leaves its mark before it starts Raft. A mark holds a member back only while its disk is empty, so a first start that is cut short needs no order.
From format level 2, a member tells the others of its mark. Founding needs an answer from every member, so one mark is then enough.

**Tests.** `marks_are_left_before_the_first_election_and_do_not_hold_up_a_first_start_that_was_cut_short` keeps the election from happening, and fails every time without the fix.
So does `one_mark_holds_back_the_whole_group_at_the_second_level`. The two tests that wipe a group no longer wait for its marks.

**Cost.** One byte in the answer to a survey.
