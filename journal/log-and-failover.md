# A log of our own, and failover without waiting

This replaces "Timing", "Group commit" and "What is still wrong" in [replication.md](replication.md).

## Problem

A review reproduced that one slow `fdatasync` on the leader cost an election and froze the node's HTTP port. The log library
blocked Raft's task once 1,024 writes were queued, with a lock held that every status call needed, and it synced its directory on
that task at each new file. Separately, a dead leader cost 0.7 to 0.8 s, because followers waited out its lease although the
kernel had already closed its connections.

## Options

| For the log | Verdict |
|---|---|
| Keep the library, and only move the log's extent out of the lock | The first proposal. It frees the status, but heartbeats would still wait for the disk. Not built |
| Patch the library | It would be a fork to keep up. Not built |
| Write the same files ourselves | Chosen. The log changes in memory, and one thread writes and syncs it. A test holds our files to the library's, so old data opens |

| For failover | Verdict |
|---|---|
| A shorter lease | It also shortens the pause that a busy machine may take without an election. Not tried |
| Stand at once when the leader's port is closed | Chosen. A follower gives up its lease and asks for a pre-vote. If it is wrong, the others still hold their leases and refuse |

## Numbers

The `bench` example on an idle 32-core machine, 0.2.0 and the new code in turn, three runs each. Ranges are over the runs.

| | 0.2.0 | Now |
|---|---|---|
| Pause after a kill, median of six | 739 to 772 ms | 29 to 31 ms |
| Pause in a hand-over | 17 to 21 ms | 15 to 17 ms |
| 1,000/s of 5 KB, p99 | 2.3 to 2.5 ms | 2.1 ms |
| The same, slowest | 3.1 ms | 2.9 to 4.9 ms |
| 50,000/s of 100 bytes, p99 | 2.9 to 3.0 ms | 2.6 to 3.0 ms |
| 1,000/s of 30 KB with snapshots, p99 | 6.5 to 7.0 ms | 6.0 to 6.5 ms |
| The same, slowest | 14.0 to 17.0 ms | 11.8 to 12.8 ms |
| 20/s of 1 MiB, p99 | 12.4 to 21.9 ms | 13.3 to 16.5 ms |

So on a healthy disk the new log gains little speed. What it buys is that a sick disk costs no election. The earlier p99 of 103 ms
with snapshots came from a crowded machine: on an idle one 0.2.0 has no such spike either.

## Keeping log for a member that catches up

A fixed 4 GiB lasts about 73 s at 50,000 trades a second, which is less than a transfer of a large nullifier set, so an empty member
would start over for ever. The leader now keeps all the log that a member needs for as long as that member makes progress, and only
free disk limits it. A test cuts the log many times during a slow transfer and a slow restore. A refill of tens of gigabytes under
full load has not been measured.

A test that waited for the log to shrink failed on a crowded machine. It wrote as fast as it could meanwhile, and the log hovered at
48 to 54 MiB against its limit of 50, since the log is kept for two snapshots and those take time. It now writes only while no
snapshot is due, and its limit is 30 MiB.

## The log's figures in release 0.3.0

`cargo run --release -p veil-replication --example bench -- SCENARIO`. Three members in one process share one
virtual disk, on an idle 32-core AMD EPYC. Each figure is the worst of three runs.

| Scenario | Result |
|---|---|
| `commit` (1,000 commands/s of 5 KB) | p50 1.6 ms, p99 2.1 ms |
| `commit --rate 20 --bytes 1048576` | p50 7.4 ms, p99 16.5 ms |
| `commit --rate 50000 --bytes 100` | p50 1.9 ms, p99 3.0 ms |
| `commit --bytes 30000 --snapshot-every-bytes 100000000`, with a snapshot every 3 s on each member | p99 6.5 ms, slowest 12.8 ms |
| `kill` | Writes pause 31 ms |
| `hand-over` | Writes pause 17 ms |
