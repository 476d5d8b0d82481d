# A leader whose port took no new connections kept the lead

A model found it by reading. Followers showed the leader that it could be called, but on connections that they already had. Behind a stateful firewall, no new wallet could reach the ledger's or an exchange's leader.

**Fix.** Members call each other on a new connection every 2 s. One that hears only old connections for 7 s lacks `new_callers`, the least of the [needs](../fitness.md). Followers measure it too, so the
lead stays where it is if all have the fault.

**Tests.** `tests/repro/leader_takes_no_new_callers.py`, and `only_a_long_spell_of_calls_with_no_knock_counts_against_a_port` in `veil-replication`.

**Cost.** One TLS handshake a second for each member of a group of three. The hand-over comes about 10 s after the fault.
