# A member that died as a candidate waited for a dead one

Found by a model that read the code. It was not shown on real processes.

**How it showed.** In a group of five with one member down, a member that had died just after voting for itself could not rejoin.

**Cause.** Its own ballot was the greatest and was not elected, so the survey never took the running majority for one with a leader.

**Fix.** Whether that majority has a leader is judged by its own ballots. The member still promises the greatest of all.

**Tests.** `a_member_that_died_as_a_candidate_rejoins_three_of_five_and_keeps_its_promise`.

**Cost.** Its return causes one election.
