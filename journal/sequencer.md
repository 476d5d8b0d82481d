# The receipt path

[One core, credit and parcels](core.md) has since replaced the threads, the lock and the grouping described here.

All figures come from one 32-core machine that other builds and benchmarks were using, so each is given with the load
average. They show that things work and roughly what they cost. They do not show whether the latency targets are met.

## The problem

A receipt needs an exact double-spend check and a quorum's fsync. All else that a trade needs is slower, and has to be
kept from under it: signatures, hashes, two Merkle trees, a witness and snapshots.

## Decisions

The alternatives in this table were ruled out on paper, not built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What is known of an input under the receipt path | A set of live commitments | A lookup in the note tree | The tree is built a batch later, on another thread |
| A child that arrives before its parent is applied | The leader keeps the successors of actions in flight, and parks the child only if its input is in neither set | Logging it, and trying again after the book refuses it | That costs a commit for each link, which caps one key near 500 trades/s at 2 ms a commit (an estimate) |
| The receipt of a settled action | Nullifier index, then batch number, then the batch from the ledger | A stored record for each action | 8 bytes a batch, against hundreds an action for ever. The cost is that such a retry is "unknown" while the ledger is down |
| Finding the leader | A waiting call at every replica, which is answered with the term | Polling, or redirects | A paused leader breaks no connection. A higher term replaces it without any timeout at the gateway |
| Grouping actions | At most four groups in the log; the rest gather | A timer | No wait when idle, and larger groups under load |
| Snapshots | Collections that share structure for the book; the builder saves the trees when it reaches the same point | Copying under a lock | Receipts do not wait for either |

`final-refusals.md` covers resends.

## Measurements

A cluster of real processes, under `veil load` at 1,000 trades/s, at load average 90. Each fault was tried once.

| Fault | Longest gap between receipts |
|---|---|
| Leader killed | 745 ms |
| Leader paused for 3 s | 711 ms |
| Leader killed, and its disk wiped | 729 ms |
| Leader stopped gracefully | 390 ms. 365 trades were refused for want of provers, most likely from the pace bug below |

Cores used at 5,000 trades/s offered, from no nullifiers, at load average 85: 0.5 on the leader, 0.3 on a follower and
1.9 on the two gateways together. Admission closed about halfway through that sample and trades kept arriving, so the
sequencers' figures are too low. A gateway's profile is mostly curve arithmetic: unsealing, verifying and signing.

From 200 million nullifiers, at load average 85 to 115, a replica used 9.7 GB. It took 35 s to load its state after a
kill and 5 s more to catch up. All 186,333 receipts of that run became final, and all 100,000 traders' balances were
exact. But only about 2,400 of 5,000 trades a second got through, and waits grew to 15 s. The cause was not isolated.
The gateway's queue (below) and the load generator's locks, on a machine with no idle core, are the suspects. The
state machine, the builder and their helper threads used 0.48 cores at that rate: 10 cores at 50,000/s, if it scales.

In 2d6e81e, `cargo run --release -p veil-sequencer --example receipts` times the path alone, with actions signed beforehand. At
5,000/s from 1,000 nullifiers, before the gateway's queue was changed:

| Run | Load average | p50 | p99 |
|---|---|---|---|
| 8 s | 25 | 3.6 ms | 18 ms |
| 25 s | 24 | 4.2 ms | 279 ms |
| 22 s | 21 and rising | 9.8 ms | 1,278 ms |
| 22 s, on a memory disk | 36, rising to 71 | 1,275 ms | 6,316 ms |

In the second run most tenths of a second had no wait over 10 ms. The p99 is from the first half second, and from a
stall of 500 ms at 17 s. The third run went bad at 18 s. That is about when the log reaches 128 MiB and all three
replicas take a snapshot on the same disk, so snapshots are a suspect that a quiet machine must confirm or clear.

One, two, four and sixteen groups in flight gave p50s of 7, 10, 19 and 19 ms at load average 30. Four gave 3.6 ms a
minute later, so the noise is larger than any effect, and four stayed.

## The serial stages

Two stages take every action in turn: the leader's intake, and each replica's state machine. Both probed the nullifier
set under the book's lock, so their times added up, and a leader on 8 cores stopped near 28,000 actions a second.

The figures are CPU microseconds a swap on the busiest thread, from the `receipts` example with `--direct` and a
`--window` of 1,024 to 4,096. Each is one run, with the data on a memory disk. The machine was oversubscribed, which
inflates cache misses, so only rows D and E were run side by side.

| | Change | Nullifiers, live notes | Load average | Intake | State machine |
|---|---|---|---|---|---|
| A | None. 30,000/s with no window, so smaller groups | 50M, 500,000 | 19 | Not on its own thread | 14.2 |
| B | Sharded tables, boxed actions, an intake thread, interpolated probes | 50M, 500,000 | 45 | 11.6 | 9.6 |
| C | Probes before the lock; tables prefetched, and changed without atomics | 50M, 500,000 | 36 | 7.3 | 8.5 |
| D | As C | 50M, 250,000 | 42 | 7.6 | 9.2 |
| E | Probes prefetched eight at a time; all prefetching 32 actions at a time | 50M, 250,000 | 42 | 7.0 | 7.1 |
| F | As E | 200M, 1,000,000 | 30 | 6.4 | 6.7 |

Row F allows about 150,000 swaps a second for each stage. That rate is computed, not reached: the run offered 50,000 a
second for 12 s, with all three replicas on the one machine, and had a p50 of 17 ms and a p99 of 134 ms.

- **Cache misses were the cost, not hashing.** In row B, probes and the book's tables took over half of both threads.
  An `Arc` for each shard was a mistake: `make_mut` alone took 9% of the state machine.
- **A probe made before the lock can go stale**, if the builder moves a batch from the book to the set meanwhile. So it
  carries the set's length, and the book probes again when that has changed. No verdict depends on the timing.
- **Triage could skip the probe** when an action's inputs are live, and leave it to the book. We did not build that:
  a spent key on a live note would then buy room in the log for nothing.
- **Not tried:** encrypting on another thread (12% of the intake), other numbers of groups in flight, and leaving out of
  log entries the 144 bytes that a swap holds twice, which needs a new format.

At 15,000 a second with a million live notes, starting a snapshot took 1.4 to 2.4 ms. In 30 s on three replicas, four
steps took 10 to 17 ms of CPU. Where the profile covered such slow steps, they were the kernel clearing fresh memory, 5
to 7 ms at a time on this virtual machine. A burst needs fresh memory all along, so that may show in its tail.

## What went wrong

- **The gateway collapsed on a busy machine.** Each message went to a worker thread by itself, under a limit of one for
  each core. Messages hold one or two actions, so when a thread waited 10 ms to be scheduled, that wait set the rate. The
  queue was bounded only by its length, and grew to seconds. This was inferred from the last run above, where the sender
  itself was mostly under 30 ms late. Now workers drain one queue, in shares that grow with it. In one overlapping pair of
  runs at load average 180, the old code gave receipts to 10,215 of 60,000 actions and the new to 37,545.
- **Limiting a standing queue by the age of its oldest entry** was the first attempt at bounding that delay. In a
  simulation at 1.3 times capacity it ended with a wait of 182 ms against a goal of 50: the signal comes a whole delay
  late. The limit is now what the workers took in the last 50 ms.
- **Deposits made provers look fast.** Their proofs take 26 ms, which set the measured pace to about a second for a full
  batch. Real jobs then counted as stuck, and every trade was refused some seconds into a run. Small batches can now
  only slow the pace.
- **Deposits are hashed in the state machine**, as a profile showed. They are now logged 512 at a time, not 16,384.
- **A quiet replica kept settled witnesses** in its last snapshot, since only log growth replaced it. It now asks for a
  snapshot after batches become final.

## Known limits

- When a gateway refuses an action without opening it, the sequencer cannot know which descendants are doomed. Those
  already sent wait out the second of parking.
- If one gateway is more than a second behind another, chains that cross them are refused as unknown notes.
- Only the leader's free disk and memory close admission. A follower whose disk fills up stops.
