# A client with no funds deposes an exchange's leader

A model found it on real processes, in 0.5.0. It is open.

**How it showed.** It connected only to the standbys. After 70 s the healthy leader gave way, and a quote lost its place.

**Cause, inferred.** The leader counts anybody's streams as evidence that traders cannot reach it.

**Why it is open.** To the members, this client looks just like a trader whom a firewall keeps from the leader, and `one_trader_keeps_leader.py` requires the leader to heed those.
An exchange cannot see whether a trader has funds. Counting only traders with open orders would leave new traders shut out, and one small order would still buy the attack.

The traders of that script have no funds either, and only read the book. So no rule on what the members see can pass both scripts.
A cure must make the evidence needless: a standby would carry its streams to the leader, and the lead would never move for a firewall. That is a new path for all traffic, with the clients' addresses and limits to pass on, and it has not been built.

**Test.** `tests/repro/stranger_moves_the_lead.py`, which is expected to fail.
