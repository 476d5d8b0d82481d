# Leaders that are slow or silent

## The problem

An exchange's leader lost over half of its CPU time to its host, and kept the lead beside two idle followers. Requotes took 1.6 s. A
leader gave way only if its disk or machine made no progress at all for 20 s.

Killing a sequencer's leader at 30,000 trades a second paused receipts for 257 ms, and freezing one for 650 ms. A small process's death
costs 31 ms. Our explanation, which we did not measure, is that Linux frees a process's memory before it closes its sockets. A large
leader's death then looks like silence.

## What to measure

| Option | Why not, or why |
|---|---|
| Steal time or pressure from `/proc` | It sees only cores, only on Linux, and says nothing of whether anyone is harmed |
| The commit time alone | A follower has none to compare it with, and slow followers raise it too |
| **The age of the oldest unsynced and unapplied entry, and how late a timer fires** | Chosen. Every member has all three |

The commit time only decides when to look. The links are measured then, by an echo of 2 KiB from a majority, which each candidate makes.
Echoes all the time would take several percent of a 0.5 Mbit/s link. These figures replace the three separate rules for a hung machine,
a hung disk and a log that lags.

A wait in front of the log, such as for checking signatures, is seen only if it also makes the timers or the applying late.

## Not flapping

Leading is more work, so under overload every follower looks quicker. A pause between hand-overs would only slow the rotation. So a
member that gave way reports, for ten minutes, the delay that it had as a leader. Each return then needs a leader that is four times
worse, and under a load that slows anyone the lead stops at the last member.

The simulator's `slow-leader` fault starves a leader, or slows its disk or its links, for 15 s, and demands exactly one change. It first
failed for a ledger with a slow disk. We blamed the ledger's few commands, and let the three slow seconds be interrupted, which changed
nothing. The cause was that the log counted bytes as synced before the simulated disk had taken its time.

## Silence

| Option | Why not, or why |
|---|---|
| A lease of 100 ms | A slow link queues heartbeats for longer, and a stalling machine would lose the lead at each stall |
| **2.5 times the longest gap of the last 10 to 20 s, and at least 100 ms** | Chosen. The leader must also leave a direct question unanswered |

The gap between two leaders counts too, so one quick change makes the next slower. Reads do not rely on the lease, so a wrong guess
costs only an election.

openraft forgets a leader's lease for the rest of the term once a follower has given it up. Two false alarms on different followers,
hours apart, would then have deposed a healthy leader. So a member refuses a pre-vote itself while it hears from its leader.

These are the longest waits for a receipt, in simulated milliseconds, from `veil-sim play SEED --faults FAULT --rate 30`. Seed 0 has a
quick network, and the others have round trips of 20 ms.

| Fault | Before, seeds 0 to 3 | After |
|---|---|---|
| `silence-leader` | 720, 845, 961, 897 | 157, 357, 363, 359 |
| `kill-leader` | 41, 223, 257, 210 | 38, 200, 235, 221 |

## Why a majority is still not enough to restart

With one of three members down, a second that restarts waits for the first. We looked for a safe way round that, and found none.

Say that A leads, B is down and C restarts. If A has run all along, it seems to know all that C could have promised. But B may be cut off
and not down. B and C may have elected B and committed entries, of which A knows nothing, and C may then have come back on an old disk.
A and C would overwrite those entries. From where A stands, that looks the same as a harmless restart.

| Idea | Why not |
|---|---|
| C marks a clean shutdown on its disk | A backup has the mark too |
| A remembers how far C had acknowledged | It misses what C did with B afterwards |
| C tells A that it is stopping for good, and A vouches for it | C may start again, side with B, and be restored to that very copy. It also does nothing for a crash |
| A bound on time, in which no election could have been held | An election takes milliseconds |

A counter that cannot be rolled back, as in a TPM, would do it. Without one, a group of five tolerates one member down and one restart,
and `trust_disk` lets an operator vouch for a disk.
