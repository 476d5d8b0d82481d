# A leader that could not be called was never replaced

Found by a model, testing the released code on real processes.

**How it showed.** With packets to a leader's port dropped, nothing traded until the port was opened, in any of the three groups.

**Cause.** Its heartbeats went out on its own connections, so no follower stood, and with no commands it was never slow.

**Fix.** Each follower calls its leader once in a lease. A leader that has had no call for five leases lacks `callers`, and hands over by [the one rule](../fitness.md).

**Tests.** `tests/repro/leader_port_closed.py`, and `a_leader_that_nobody_can_call_hands_over`.

**Cost.** Two and a half empty calls a second from each follower. The hand-over comes about 5 s after the port closes.
