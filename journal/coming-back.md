# Coming back at peak

## The problem

In a run at 30,000 trades a second on separate machines, a killed sequencer took ten minutes to return, and the leader's disk filled
meanwhile. Loading its state took 90 s. By then the leader had deleted the log that it needed. The leader then kept all its log for the
six minutes of a snapshot transfer. A ledger replica took 20 to 25 s to start at 3,500 trades a second, and by calculation 55 to 140 s
at 30,000.

Most of the sequencer's 90 s went with the trees, which builders now hold. This entry is about the rest. At 50,000 trades a second the
log grows by about 45 MB/s, and the nullifiers by 3 MB/s. Unless a figure is called measured, it is calculated from those.

## Voting does not need the state

A member may vote once its log is whole. But a follower stopped taking appends at 256 MiB of unapplied log, so its vote waited for its
replay. The limit was there because openraft reads all that is committed into memory at once.

| Option | Result |
|---|---|
| Give openraft a lazy stream of entries | Our first plan. Its worker collects the stream before it applies anything |
| Tell Raft of a lower commit index than the leader's | Not built. It needs each entry's term in the index, and an elected member would still load everything |
| **Give openraft entries with only their indexes, and read the log in the applier** | Chosen. It reads 2 MiB while the last 2 MiB are applied |

The limit still holds once a member has been ready, because a follower that drifts further behind is of no use in a failover. A test
stops a returning member's machine, and has it make a majority 300 MiB ahead of it.

A start also reads the log and restores the state side by side, and does not hash snapshot files that are checked on use. A
sequencer's snapshot links about 2,500 of those, with 4 GB. Each snapshot also synced every one of them again, beside the log's syncs.
Now only their directory is synced.

## An empty disk

Copying 9 GB of nullifiers at 64 MB/s takes 140 s, and holds 6.3 GB of log before the restore has even begun. The leader allowed the
log a third of its room, which on a disk of 30 GB is about that much. So the transfer would have started again for ever.

The append-only files are the same in every snapshot. They now go first, with no log held, and the transfer then starts again with the
latest snapshot, as the live migration of a virtual machine does. The default pace is doubled too.

Two things went wrong on the way:

- The first version held the log anyway. openraft tells a member of each commit on the append call even during a transfer, and any
  reply counted as progress. The leader now notes from which entry a member will need the log.
- An existing test writes twenty times faster than its transfer. There the first round only let the files grow, and the member never
  caught up. A round now ends as soon as the files have grown by half of what it had to send.

Reusing a snapshot's other files between rounds was not built. They are encrypted differently on each member, and are replaced nearly as
fast as they could be sent.

## A member that stays away

The leader kept 4 GiB for it, deleted that, and began to keep log again, though the member could no longer use any. It now gives up on
a member once, until that is back. It keeps nothing for others below 4 GiB of free disk, where before only a member that was catching up
had a limit by room.

## The ledger

It checked every proof and signature again, both in the three blocks of its snapshot that were not final, and in up to 512 MiB of log.

| Option | Result |
|---|---|
| Store the verdicts | Not built. It is one more file format, and saves neither the decoding nor the hashing |
| Believe the leader's head while catching up | Not built. Each replica would no longer check every batch |
| **Trust the snapshot's own blocks, and take a snapshot after each large block** | Chosen. The pool is nearly empty just then |

The cost is a snapshot of all accounts every 12 s at peak, where it was every 30 to 45 s.

These figures are from one run of `cargo run --release -p veil-ledger --example peak -- 50000 5 50000` (at 73aa626; it was removed because it stood in for the verifier) under `perf`, on a 32-core machine
with a load above 100. So trust the CPU times, and not the wall time.

| Measured | |
|---|---|
| At 50,000 trades a second, in blocks of 111 MB | 2.2 cores, the client included. Checking proofs took 1.8, and the state machine's thread 0.1 |
| A start straight after that | 14.7 CPU-seconds and 8.8 s: 9.6 for the proofs since the snapshot, and 3.7 on the state machine's thread |

That thread decoded the snapshot's three blocks twice, once only to start checks that it no longer needs. It now does so once, which
was not measured again. By calculation, each block that a replica has missed adds 2.7 s on 8 cores. So it serves within 10 s only if it
was away for less than about 15 s.

## Left as it is

Simulator seeds 124 and 186 overload links of 0.5 Mbit/s. In each, the leader's lease lapses once, within its term, and some trades are
refused for lack of a quorum. We first believed that openraft drops late heartbeats, but it keeps them. It sends one at a time and dates
each from its sending, so the lease lapses when two in a row take over 400 ms together. What queued in front of them was not traced.
