# The replicated log

The log library and the failover here were [later replaced](log-and-failover.md).

## Problem

The sequencer and the ledger both need a log that is synced on a majority before anyone is answered. The
sequencer wants commits in a few milliseconds and a failover within a second. The ledger posts commands of 1 MiB.
Both have state of several GB, most of it in append-only files.

I used openraft 0.10.2 and raft-log 0.4.6, which an earlier comparison had chosen, and tried no other library.
What a restart may have forgotten is in [safe-rejoin.md](safe-rejoin.md).

All figures are single runs of `crates/replication/examples/bench.rs`: the members in one process, TLS on loopback, one virtual ext4
disk, on 32 cores shared with other builds. The load average is given because it mattered.

## Decisions

**Timing.** An openraft follower waits out the leader's lease and then a random election timeout. A lease of 400 ms
and a timeout of 200 to 400 ms give 600 to 800 ms. Measured over ten kills: median 727 ms, longest 761 ms. A leader
that shuts down hands over: median 16 ms, longest 19 ms. I tried no other values.

**Not being starved.** Consensus has its own two-thread runtime, the state machine has its own thread, and
heartbeats have their own connection. With three members and 16 spinning threads confined to 2 cores, 15 s at 1,000
commands/s gave p99 72 ms and no election. With 2 spinning threads, p99 was 13 ms. I did not measure without the
separation.

**Group commit.** raft-log waits 1 ms to gather writes. Zero looks like the obvious setting, but its source shows
that it then gathers nothing, not even writes that are already queued. It is set to 50 µs.

**What a term means to the caller.** A leader whose lease lapses and comes back stays in one Raft term, with
commands from before the lapse still undecided. A caller that had given those up as unknown would then build on a
state that is about to change. So the published term is a log index, and a new one starts only when nothing is in
flight and everything is applied.

**Snapshots.** Copying a 6.4 GB file for every snapshot was never an option, so a snapshot names a prefix of each
append-only file. The receiver stages only the tail that it lacks. Writing in place would save a copy, but the
receiver's machine may still be appending to that file. 2,000 MiB reached a wiped member in 22.3 s at the default
100 MB/s, with commits at p50 3.2 ms and p99 19.5 ms meanwhile (load 23). Nothing larger was measured.

**Keeping log for a transfer.** By estimate, two snapshots' worth of log lasts about a minute at 5,000 trades/s,
which is less than a transfer and a restore of 200 million nullifiers. The member would be behind again each time.
So the leader keeps log for members that lag: 1 GiB at first, and [now 4](receipt-tail.md).

## Commit latency

| Load | Load average | p50 | p99 |
|---|---|---|---|
| 1,000/s of 5 KB | 18 | 1.1 ms | 1.6 ms |
| The same, 5 members | 25 | 3.2 ms | 21.6 ms |
| 20/s of 1 MiB | 28 | 5.3 ms | 11.6 ms |
| 50,000/s of 100 bytes, not grouped | 24 | 4.6 ms | 42.6 ms |
| 1,000/s of 35 KB | 18 | 1.7 ms | 103 ms |

The last row was a surprise. With snapshots off, its p99 was 15.9 and 5.4 ms; with them on, 127 and 151 ms (load 45
to 52). Each snapshot synced 128 MiB of dirty pages at once, and the log's syncs queued behind them.

A snapshot's files are now written back 1 MiB at a time before the sync. By then the machine's load average was 55 to
125, and the benchmark could not show the effect: p99 ran from 36 to 1,306 ms with pacing, and from 96 to 127 ms
without. So I measured the disk alone, with a script that appended and synced every millisecond while a 128 MiB file
was synced. Its longest sync, median of seven: 59 ms beside one plain sync, 8 ms beside a paced one, 9 ms beside
nothing. **The 35 KB row needs measuring again on a quiet machine.**

## What is still wrong

In one run at load 54, without pacing, writes failed for 0.86 s and the term changed with no fault injected. The likely
cause, from reading the source, is that raft-log syncs its directory on the caller's task whenever it starts a
chunk, and that task also sends heartbeats. Creating chunks ahead of time would need a change in the library.
[The library review](library-review.md) later confirmed the mechanism.

`quorum_loss_probe_interval` is set as openraft advises, but the test of a leader that can send and not hear also
passes without it. On our connections such a leader soon stops sending anyway.
