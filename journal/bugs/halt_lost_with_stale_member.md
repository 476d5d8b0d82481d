# An emptied exchange lost a halt that its first leader had missed

**Found by.** A model that did not write the code, on real processes.

**How it showed.** A member was down for `operator market --halt`. The exchange was then emptied, that member led, and the market traded. Going back to a backup lifted a later halt too.

**Cause.** A leader took the markets' rules from its own file, and only for markets that its log did not know.

**Fix.** A majority applied the latest change. So the first leader of a new or copied log asks every member for its file, and logs the rules that most have, in its first entry.
In a tie a halt wins, and a halt in the log stays. A member leaves its file alone until a leader has served.

**Tests.** The script `halt_lost_with_stale_member`, and `the_rules_that_most_members_have_saved_win_and_in_a_tie_a_halt_does`.

**Cost.** That leader waits up to 5 s for a silent member. A backup from during a halt brings the halt back.

**Rejected.** A date on each rule. It would have to be in the log too, and would rest on the clocks.

**Since the order table.** Market rules are in the sequencers' log. So `halt_lost_with_stale_member.py` lost its trigger and was deleted. `tests/repro/halt_lifted_by_new_log.py` checks the promise.
