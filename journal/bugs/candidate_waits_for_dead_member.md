# A member of five that had stopped as a candidate waited for a dead one

Found by a model, by reading.

**Cause.** The shortcut for three caught-up members wanted the greatest ballot of all to be their leader's, and the starting member's own was greater.

**Fix.** Only the ballots of those three count. Any finished election has one of them among its voters.

**Tests.** `a_member_of_five_that_stopped_as_a_candidate_rejoins_the_three_that_have_a_leader`.

**Cost.** The member's ballot causes one election.
