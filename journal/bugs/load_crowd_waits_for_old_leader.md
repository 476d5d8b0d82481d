# The load's idle clients did not finish connecting

A model saw it once on separate machines, at ea945730. Four loads had placed a million orders on one exchange, and then dialled its leader with 16,000 clients.

The leader logged that callers reached the other members and not itself, and gave up the lead. Each load then stayed at 91 to 93% of its clients for over three minutes, until the run was ended.
The clients dial the member that led when they began, so the last ones probably waited for a standby.

**Cause, by reading.** Members call each other on a new connection every second, and give up after 2 s. A port does four handshakes at a time, in order, and lets a caller wait for 3 s. So while thousands of
clients connect, every such call is given up. After 6 s the leader concluded that its port was shut, although it was taking new streams all the time.

**Fix.** A member that has had a new stream within 6 s does not count those calls as missing. A test in `crates/exchange/src/reach.rs` has that case. The run has not been repeated.

The leader's pulse has a thread of its own, and stops only if the matcher does. For each connecting client the matcher does nothing, and it shares only two short locks with the streams. None of that depends on the number of resting orders.
