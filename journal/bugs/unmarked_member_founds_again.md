# An empty group can be founded again if one member lacks its mark

CI found it. It is open, and its cause has not been traced.

**How it showed.** Three members were wiped, of which two had the mark that their group had been founded. A marked one did not wait for the operator.
It repeated in one of 95 runs on a full machine, where that member had ended its survey and was waiting for a leader.

**Test.** `only_the_operator_founds_a_group_again_even_if_one_member_has_lost_its_mark` does not force the race, so only `.ci/long` runs it. CI runs the case in which every member has its mark.
Both now wait for the marks before they wipe the members, in case a late mark was the cause. No second model has read that change.
