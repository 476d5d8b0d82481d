# A member that had just voted could depose the leader that it elected

Found by the simulator's quick test, in seed 3 of `kill-leader`, after other changes had shifted that run's timing.

**How it showed.** A failover in a group of five took 740 ms, where the test allows 300.

**Cause.** A follower decided to stand, and granted a vote before Raft took up that decision. It then stood in the next term, the others granted its pre-vote, and its term deposed the new leader.

**Fix.** For a quarter of a lease after it is asked to vote, a member asks for no pre-vote in a later term.

**Tests.** `a_member_that_has_just_voted_gives_that_election_time_to_end`, and the simulator's `no_trade_is_refused_or_waits_long_when_the_leader_dies_or_it_or_a_gateway_falls_silent`.

**Cost.** None, as Raft waits longer than that before it tries a failed election again.
