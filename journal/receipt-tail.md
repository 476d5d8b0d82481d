# Stalls on the receipt path

## Problem

At 5,000 to 10,000 trades a second, about one second in ten had a receipt p99 of 50 to 300 ms. [The runs](scale.md)
put those seconds after the leader deleted an old snapshot, and after its allocator gave memory back.

The experiments here are single runs on one 32-core virtual machine that was shared with builds. It has ext4 with
`discard` and no journal, on a virtio disk. They were not repeated on the machines that showed the stalls.

## Wrong guess: the disk

One process appended 7 KB and synced it every millisecond while another did the following. Load average 6.

| Beside the log | Took | Sync p99 | Longest |
|---|---|---|---|
| Nothing, twice | | 0.6 and 0.4 ms | 2.4 and 2.8 ms |
| Unlinking 150 files of 3 MiB | 0.16 s | 0.9 ms | 1.0 ms |
| The same, 20 ms apart | 3.1 s | 0.8 ms | 5.0 ms |
| Unlinking 12 files of 33 MiB | 0.07 s | 4.7 ms | 5.2 ms |
| Truncating them 2 MiB at a time | 2.2 s | 0.7 ms | 1.3 ms |
| Reading 450 MiB that was not cached | 0.36 s | 2.2 ms | 5.4 ms |
| Writing 400 MiB, synced every 3 MiB, with no pause | 1.0 s | 1.6 ms | 1.7 ms |

Nothing came near 50 ms. And a deletion is over in a fraction of a second, whereas the stalls went on for seven.

## The likely cause: memory that goes back to the host

The slow seconds came about two apart: 167, 169, 171, 172, 174. Two seconds is the period of Linux's free page
reporting, by which a guest hands free 2 MiB blocks to its host, and it is switched on here. Deleting a cached file
frees memory just as the allocator does, so one mechanism would explain both triggers.

One process touched 3,000 MiB of huge pages and then freed them. Two others recorded their longest round in each
second. Load average 7 to 18.

| Round | The three seconds before | The nine seconds after |
|---|---|---|
| Sleep 1 ms | 1 ms each | 8, 7, 7, 7, 6, 7, 6, 5, 4 ms |
| Append, sync, sleep 1 ms | 2 to 3 ms | 9, 12, 10, 10, 8, 10, 11, 8, 10 ms |

So a process that uses neither the disk nor that memory is held up, for as long as the real stalls lasted. Getting the
memory was dear too: the first touch of a 2 MiB page took 4.5 ms at the median, and 0.09 ms for the quickest tenth.

Two things do not fit. These pauses are a tenth of the real stalls or less, though a receipt crosses several threads
and each can be held up. And unlinking 1,200 MiB of cached files here set off 14 reports in the next second, but a
longest round of only 5 ms. `veil_replica_pause_seconds` is there to settle it on other machines.

## What changed

The rule is that a replica's use of memory stays flat, page cache included.

- **Witnesses, snapshots and old log leave the page cache** as soon as they are on disk, so deleting them frees
  nothing. The price is that a witness is read from the disk once for its first snapshot, and perhaps for its prover.
- **The allocator keeps freed memory for an hour** in sequencers, gateways and exchanges. Not for ever: a replica
  refuses trades while the machine is short of memory, and must be able to get out of that by itself. So one purge an
  hour remains.

Reading the code found more, none of which was timed alone:

| Before | Now |
|---|---|
| The book and the note tree were each synced in one go, and only then paced | Synced 1 MiB at a time as they are written |
| Every snapshot read, hashed and paced every unsettled witness again | A file that the last snapshot linked keeps its hash. So rot no longer gets a fresh one either |
| raft-log unlinked all the purged files on its writer thread, between two syncs | One file for each purge, 50 ms apart |
| After a transfer, a consensus task could be the one to delete the snapshot | A blocking thread does |
| A member that was far behind was sent log as fast as it could be read, 2 MiB under the log's lock | 512 KiB, with a pause |
| Transfers ran at 100 MB/s, and the leader kept 1 GiB of log | 64 MB/s and 4 GiB. By estimate, a refill at 200 million nullifiers takes three minutes instead of two |
| Snapshots were paced even when the log outran them | The pauses stop once it has grown by an interval |
| The sequencer guessed from its nullifiers whether load would set off a snapshot | Replication reports the log's growth |

My first stepwise purge waited for each step to happen before it asked for the next. openraft puts a purge off while
a call may need those entries, so a hung member could have cost 20 s for each file. One slow run of the test for hung
members pointed to it.

Two local clusters ran side by side at 800 trades a second for 180 s, with 6 s blocks and a snapshot every 50 MB. The
load average reached 92, so their latencies mean nothing. One replica of each:

| | Before | After |
|---|---|---|
| Witnesses in the page cache at the end | All 46 MB | 14 of 57 MB |
| The snapshot in the page cache at the end | 51 of 55 MB | 0 of 56 MB |
| Largest fall in cached files between samples, about a second apart | 83 MB | 48 MB |
| Largest fall in resident memory | 78 MB | None |
| Read from the disk | 7 MB | 169 MB |
| Written | 825 MB | 787 MB |

At this size the log's last three files are most of what stays cached, and they do not grow with the load.

## On separate machines

The slow seconds two apart went away, and the p99 at 5,000 trades a second fell from 101 to 18 ms. But the builder, the
leader and the wallets got cheaper in the same step, so [those runs](scale.md) do not prove the cause. In an hour, no
replica's timer was over 25 ms late.

One stall is left for each of the leader's snapshots: 50 to 100 ms at 5,000 trades a second, and up to 230 ms at 10,000
with more live notes. It is not a pause of the machine. One that we traced began about two seconds before a snapshot
was complete, and log syncs of up to 67 ms followed the end of another. We have not found the step.

## Looked at and left

- **The leader's own sync.** By openraft's source, replication and applying wait for an append to be submitted and not
  synced, so two followers mask a slow leader's disk.
- **Witnesses on the leader's links.** Provers already fetch them from followers first.
- **Preallocated log files.** A growing file syncs in 0.3 to 0.4 ms here, and raft-log opens its files to append.
- **A burst.** Snapshots cannot pile up, because one is built at a time and a long wait makes only one more due. By
  estimate, 30 s at 50,000 actions a second leave 2.1 GB of log and 2.6 GB of witnesses. That was not run.
- **Applying a long run of log in pieces.** openraft collects the whole run before it calls us.
