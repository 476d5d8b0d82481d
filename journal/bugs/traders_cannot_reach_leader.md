# An exchange's leader kept the lead though only traders could not reach it

A model found it by reading. A firewall that lets the members in and keeps the public out stopped all orders and cancels, for as long as it stood.

**Cause.** Members judged a port only by their own calls.

**Fix.** Every client dials every member, so the members compare when they last saw a new stream, and a living one. A leader that has missed either for 6 s lacks `new_callers`, and gives way. It goes on lacking that for a minute, so the lead does not come straight back.

The first fix counted only a leader that heard from no trader at all. One caller inside the firewall then kept it in place.

**Tests.** `tests/repro/traders_cannot_reach_leader.py`, `tests/repro/one_trader_keeps_leader.py`, and those of `reach.rs` in `veil-exchange`.

**Cost.** A stranger who calls only the standbys can move the lead. While the leader serves any stream, that takes a minute in which no trader connects to it. [The node's entry](../diskless-exchange.md#a-leader-that-traders-cannot-reach) has the options that were dropped.
