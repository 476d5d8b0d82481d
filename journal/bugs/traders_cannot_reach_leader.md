# An exchange's leader kept the lead though only traders could not reach it

A model found it by reading. A firewall that lets the members in and keeps the public out stopped all orders and cancels, for as long as it stood.

**Cause.** Members judged a port only by their own calls.

**Fix.** A follower that has just sent a trader on says so in its next knock. A leader that has had such word for 7 s, and has heard from no trader, lacks `new_callers` and hands over. It goes on lacking that for a minute, so the lead does not come straight back.

**Tests.** `tests/repro/traders_cannot_reach_leader.py`, and `clients_that_are_sent_to_a_port_count_against_it_only_while_none_arrives` in `veil-replication`.

**Cost.** A stranger who calls only the followers can move the lead of an exchange to which nobody is connected. That disturbs no trader.

**What remains.** One caller that does reach the leader keeps it in place. That can be a maker inside the firewall, or a gateway while someone watches its page.
`one_trader_keeps_leader.py` is expected to fail. No fix was built: if followers' word outweighed the traders who are there, a stranger who calls only the followers could keep moving the lead of a busy exchange.
