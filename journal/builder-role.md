# A role for building

## The problem

At 30,000 trades a second on separate 8-core machines, release 0.3.0 kept every promise and proved only 24,100 a second. The leader's
builder took 80 to 105 ms a batch, where that rate needs 67 and an idle machine takes 27. Its tree threads ran for 1.1 cores and waited
for 2.5. A follower kept up at 63 ms, which did not help, as only the leader's batches were handed out. Four ways of sharing the cores
better had been tried, and none kept the builder up.

Recomputable data was also treated as precious. Every replica wrote each 5.5 MB witness, and a snapshot held all that were not final.
A killed replica took 90 s to load, and ten minutes to return.

## What was decided

The options below were weighed by arithmetic, at 50,000 trades a second, or 25 batches a second, and 100 s to finality. Only the
winners were built.

**What a sequencer keeps for the builders.**

| Option | Cost | Verdict |
|---|---|---|
| Keep the Raft log until final, and replay it to builders | A builder must repeat the ordering, or the snapshot must lag by 100 s, which is about 50 s of replay at a start | No |
| A file for each batch, with executed actions | About 1,170 bytes an action: 58 MB/s and 5.8 GB | No. One builder's link could not carry 100,000 a second |
| A file for each batch, with bare actions | About 750 bytes: 37 MB/s and 3.7 GB, against 14 GB of witnesses | Chosen. The builder executes them again, and so does a retry that is older than half a second |

Snapshots link these files as they linked witnesses, so no new way to store or transfer was needed.

**Where witnesses live.** On a builder's disk they would be 140 MB/s and 14 GB, or 36 GB at the longest backlog that admission allows,
and a start would read them all. In memory, only those of unproven batches are needed: 850 slots of 5.5 MB. So there are no witness files,
and a builder stops building ahead when memory is short. The price is that a restart builds 100 s of batches again. In exchange, a
restart, a stale disk, an empty disk and an upgrade are one path.

**How a builder gets its note tree back.** The first design kept the pruned tree. That needs the set of notes that were live at the ledger's
final batch, which the sequencers would have had to work out from their live notes and a list of spends for each batch. It was dropped
before it was built. The builder keeps the whole note tree, and each sealed batch names its inputs' positions. So a builder's disk holds
nothing private, and it needs no data key.

**Copying the live notes for a snapshot.** The note tree used to stand in for them. A copy-on-write table would stall the core while its
1,024 shards were copied, which is about 0.15 s for ten million notes. The keeper has a second list, sorted by position, and takes the spent
ones out at each snapshot.

**Who posts.** Builders could have elected one of themselves, but two builders have no majority. The sequencers' leader names one, with no
log entry, since two posters cost only gas. Its word lapses after 3 s. Without that, settlement would go on through an outage of the
sequencers, but a builder that was cut off would pay for a second proof of every group that it had. The deadline's slack already covers
that outage.

Lag is judged in time, and not in batches. A count that suits 25 batches a second never notices a builder that hangs on a quiet chain.

**Spreading downloads.** Witnesses and groups' inputs are about 190 MB/s, on links of about 100. Taking builders in turn lets the slowest set
the pace. Load figures in check-ins are up to 400 ms old, and would send all provers to the same one. Each prover draws a builder in
proportion to its own last speed from it, which needs nothing on the wire.

**Who verifies a batch's proof.** Vouchers had kept proof checks off the leader's cores, so they were first removed (df79e37), at a reckoned
70 ms a proof, or 1.8 cores on each builder. That was wrong under the third rules. At 30,000 trades a second on 8-core machines, a check took
about 210 CPU-ms, and each of three builders spent 3.2 of its 6.5 busy cores on them. So vouchers are back, and the builders take the batches in turn.

Checking no batch's proof until its group fails would save the rest. It was not built. A prover that returns rubbish at once would then count as
fast capacity for admission, and witnesses would have to stay in memory until their groups were on the ledger.

**Which sequencer feeds which builder.** Each first drew a follower at random, and in that run all three drew the same one, which sent 74 MB/s.
Now the sequencers tell each builder its place, and the builders take the followers in turn.

**Finding the builders.** Provers ask the sequencers, so their settings did not change, and a builder can join at any time. Wallets' look-ups
of leaves go through a follower, so gateways did not change either.

## Wrong guesses

- Files were first deleted as soon as they were final. A recovering builder starts at the final batch, which jumps by 300 every block, so it
  could have chased finality for ever. They stay for three more blocks.
- A builder inside a sequencer first took batches from another sequencer when its own lagged. Its own lags just when the links between
  them are full, so it now keeps to its own.
- Admission first ignored the builder's disk, which the sequencer's own reserve used to cover. A lone builder could have filled it with receipts outstanding.
- A report first counted as new when it arrived. In the simulator's seed 477, one sat in a socket through a partition, and two trades got receipts
  8 s after the last prover had died. A report now repeats the clock of the last reply, and counts as made at most a second after it.
- The age of the oldest batch was first reported by builders, so the alert on it would have been silent with all of them down.
- Knowing provers by certificate alone would break two copies of one folder, and timing everything from a certificate's first grant would make a pool
  that restarts look stuck. Only the right to a second worker counts from the first grant. One prover's claimed cost could also make every job
  look on time, as the pace assumed the greatest claim. It now assumes the median.

## Not solved

A gateway and a sequencer still fetch final batches from the ledger by number, for a wallet that catches up or retries. A ledger replica that
also serves that wallet can match them by time. Keeping a copy of every final batch costs 34 GB an hour at this rate, and the two-replica
fetch reads 128 batches on each replica for one. [Builders now keep that copy](operators-own-history.md), as far as their disks have room.

## Settlement in release 0.3.0

These runs had the builder inside each sequencer.

These are single runs of the reference traffic from 200 million nullifiers, with 12 s blocks and a fee of 8,000 gas a
trader, on virtual machines of up to 8 AMD EPYC cores (Zen 5). Every receipt and every trader's balances were checked.

| `veil load` | `--rate 5000 --traders 400000 --seconds 210` | `--rate 15 --traders 1000 --seconds 600` | Target |
|---|---|---|---|
| Machines | Three sequencers, three ledger replicas, three gateways, 88 prover cores | One, with one sequencer | |
| Trades; refused | 1,089,882; none | 9,286; none | |
| Receipt to final: p99, slowest | 88 s, 141 s | 184 s, 189 s | p99 100 s; 200 s when quiet |
| Posted bytes an action | 317 | 351 | 325 under load |
| Gas a trade | 14,320 | 15,910 | 14,600 under load |
| Fees a trade, splits and merges included | 16,270 gas | 16,540 gas | Above the cost at 15 trades/s |
| Batches in a group | 7.7 | 1 | |
| CPU-s of a batch: real proving (median), aggregating | 10.4, 0.67 | | 27 to 33 with the top-up |

The slowest trades under load are those of the last batch, which stays open once the traffic has stopped.

### Each stage at 30,000 trades a second

Three of `veil load --rate 10000 --traders 30000 --seconds 110` ran at once, with `--proof-cost 0s` and 144 prover
cores. That sealed 31,600 actions a second. All 3.4 million receipts were final, 99% of them within 94 s.

| Stage | CPU for a full batch | Actions a second in the run | Roofline |
|---|---|---|---|
| Building, on 4 threads | 100 ms | 31,600 on the followers; **26,600 on the leader** | 80,000; it reached 52,000 once the traffic had stopped |
| Writing a witness of 5 MB, on one thread | 15 ms | The same | 130,000, at 330 MB/s |
| Sending witnesses and groups' inputs | 10 ms | 26,800, at about 43 MB/s from each follower | 28,000 to 70,000 on two streams of 44 to 116 MB/s |
| Proving and aggregating | 10 s with no top-up | 26,800 | 28,000 on these cores. With the top-up, 30,000 need 450 |
| Verifying a batch's proof, on either follower | 70 ms | 26,800 | 230,000 on 4 threads each |
| Verifying a group's proof, on the leader | 35 ms | 26,800 | 230,000 on 4 threads |
| The ledger, on each replica of 4 cores | 110 ms | 26,800 | 73,000 |
| Block space, at 316 bytes an action | | 26,800 | 35,400 |

**This run does not show 30,000 sustained.** It had too few provers, and the leader's builder fell 17 s behind. That
machine lost 95 CPU-seconds to its host, against 5 or 6 for each follower.
