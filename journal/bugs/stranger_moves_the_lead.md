# A client with no funds deposes an exchange's leader

A model found it on real processes, in 0.5.0.

**How it showed.** It connected only to the standbys. After 70 s the healthy leader gave way, and a quote lost its place.

**Cause, inferred.** The leader counts anybody's streams as evidence that traders cannot reach it.

**Fix.** To the members, this client looks just like a trader whom a firewall keeps from the leader. But a firewall shuts out everyone who is new. So a leader that serves traders gives way only once four different
clients have opened streams at another member, and none at itself. It still reports `new_callers` for a single one, as `one_trader_keeps_leader.py` requires.

An earlier reading held that no rule could pass both scripts. It had missed that the second asks only for that report, and not for a move.

**What remains.** Four addresses can still do it, at an exchange that nobody else dials for a minute. One can move a leader that serves no trader. A full cure would have standbys carry their streams to the leader.

**Tests.** `tests/repro/stranger_moves_the_lead.py`, and one in `crates/exchange/src/reach.rs`.
