# One rule for when a leader gives way

A leader that was alive but could not do its job led for ever. Four bugs had that root: a closed port, a lost link, a low disk and a blocked log.

Every member keeps a set of the needs that it lacks, whether it leads or not (`crates/replication/src/needs.rs`). The needs are ranked, so any two sets can be compared.
A leader that lacks something asks its followers for their sets. It hands over to the one that lacks the least, once that has been less than its own for 3 s.
A follower answers only if it can itself call a majority, since otherwise it would lose the election and the lead would come back. A slow leader hands over only to a member that lacks no more than it does.

The order is total and each hand-over goes strictly down it, so the lead cannot go round while the faults stay the same.

If the task that hands over is itself stuck for eight leases, the leader stops its heartbeats and the others elect.

| Option | Why not |
|---|---|
| One flag, fit or unfit | A leader with no builder would not give way to a follower that is only short of memory |
| Followers ignore a leader that they cannot call | One slow probe on a busy machine would start an election, with nobody better off |
| Judge the link to the ledger by the age of the last block | In a stall, a member that has just started looks fresher than the leader |
| Remember what a member lacked when it gave way | After three links were cut and mended in turn, no member would be left |

The same rule covers [a disk that hangs](bugs/hung_disk_gets_receipts.md), [a link that loses packets](bugs/leader_loses_packets_to_gateways.md) and [a port that only traders cannot reach](bugs/traders_cannot_reach_leader.md). Each is one more way to lack a need.
