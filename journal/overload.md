# Overloading the receipt path

[One core, credit and parcels](core.md) has since replaced the valves and the window of four groups.

Every figure is from one run. The machines are those of `docs/performance.md`, and the current figures are there.

## Problem

Four generators offered 50,000 trades a second for 30 s, and about 7% got receipts. Two and a half minutes later it had
not cleared, and one of three gateways showed:

| In 5 s | |
|---|---|
| Receipts | 2,906, nearly all after 2.5 to 5 s |
| Refused for an unknown note | 43,135 |
| Refused as spent | 576 |

It had also refused 428,158 for "no quorum", although the leader led throughout.

The leader's one ordering task topped out near 28,000 actions a second, and nothing shed load in front of it, so a queue
of seconds stood between each gateway and the leader. A trade's parent could then be further behind, in another
gateway's queue, than the second for which a child is parked. The child was refused, with all that was built on it, and
the wallets signed them all again, which kept the queue full. Admission did not help, because it watches the provers,
and they were idle. The fault harness missed it for the same reason. It now [reproduces it](fault-testing.md) on a slow link.

## What makes shedding hard here

Twenty makers are in 80% of trades, and each trade spends notes that the last few made. Refuse one action, and most of
those in flight are doomed. That rules out the usual remedies, which we reasoned about and did not build:

- **Dropping a share at random** leaves almost no chain whole.
- **Dropping what has waited longest** tells the client late, after it has built on the action.
- **A window of unanswered actions** fills with parked ones, so anyone could stall a gateway with orphans.
- **Shedding in the leader** does not help when the link or the leader's own first look is the limit.

So a gateway refuses only the newest work, at its door, and in stretches. The leader tells it when an action is parked,
and the rest of the unanswered ones are the queue. That covers the link, triage, the log and applying with one rule, and
the queue for the gateway's own cores uses the same valve. A descendant inherits its ancestor's time to retry, and
the load generator no longer signs it again.

The valve must not mistake a stall or an election for an overload, since those drain by themselves. A stall makes a
queue grow once, so the test is growth in two periods running.

## Tuning it

Three generators offered 50,000 a second in all. The leader had been made [faster](sequencer.md) by then.

| Allowed to wait | Period | Receipts a second | p50, p99 |
|---|---|---|---|
| What was served in the last 40 ms | 125 ms | 22,000 | 43, 142 ms |
| The best 40 ms of the last second | 125 ms | About 37,000, until the provers' limit | 77, 206 ms |
| The best 28 ms | 40 ms | 24,000, for 5 s | 63, 110 ms |
| **The best 40 ms** | **60 ms** | **35,000** | **72, 112 ms** |

The first row shared the cluster with a flood of deposits, and its waits include 30 s of light traffic. A second burst
without deposits gave the same rate.

- **Our first rule fed on itself.** Each hiccup, and each time the valve shut, lowered what was lately served, and so
  the allowance. The simulation had a server of constant speed and did not show it. One with hiccups does.
- **The p99 of the second row was the onset:** what came in before the overload was noticed.
- **A floor of 256 waiting actions was too high.** On the harness's slow link it was a queue of 3.4 s, so it is 32.

We kept the last row because it admitted two thirds. No setting that we tried met both targets, and a later burst with
this one admitted only 56%.

## The limit is now the log's replication

We expected the leader's cores to be the limit again. In the burst it used 5 of 8, its ordering thread 0.4 of one, and the
tree builder kept up. Yet many commits took over 25 ms, against under 5 ms at 5,000 a second.

A plain TCP stream from the leader carried 42 MiB/s to one follower and 63 to the other, both at once. An action takes
about 1,270 bytes of log, so that is 35,000 to 52,000 a second, which is what we saw.

**We took that for the whole answer, and the next burst contradicted it.** Its leader's links carried 57 and 110 MiB/s
afterwards, yet it gave only 28,000 receipts a second. In 29 s, 2,766 commits took over 20 ms, and 36 on average. Only 8
applies and 30 syncs on all three replicas were that slow. So the four groups that may be in flight were nearly always
out, and their time went between the leader's append and a follower's answer. The next things to try are more and smaller
groups in flight, and timing each step of an append on its way. The chain was also larger, and the links were not
measured during the burst.

Not tried: an entry repeats each leg's key, salt and half of its signature, and carries nullifiers that follow from the
keys. Leaving those out would save a sixth, at the cost of a new log format. Compressing would save more, but an entry's
length would then depend on private amounts.

## The figures of release 0.2.0

### A burst of 50,000 trades a second

Three of `veil load --rate 1667 --burst 16667`, with one `--start-at`, through three gateways of 8 cores. So there were 60 makers.

| | As the target asks | On the new chain | Target |
|---|---|---|---|
| Provers | 112 cores | 40 cores at 10.7 s a proof, which is the same rate | |
| Traders; nullifiers | 400,002; 252 million | 150,000; 200 million | |
| Admitted, of 1.5 million | **56%** | 70% | Two thirds |
| Receipt p50, p99 | 76, **137 ms** | 72, **112 ms** | p99 100 ms |
| Refusal p99 | 14 ms | 12 ms | 100 ms |
| Slowest receipt to final | 164 s | 206 s | 600 s |
| Traders recovered exactly | All | All | |

**The burst misses its targets:** by 10 points of the share and 37 ms in the first column. The waits are one load's, and the
others' were within 2%. Receipts were back to a median of 10 ms a second after the burst.

![Rate, latency and lag in the burst](burst.png)

### The next bottleneck

It is the replication of the sequencer's log, at 28,000 to 35,000 trades a second. In the bursts the gateways refused for
their queues, and never for the provers. In the second column's run the leader had three cores idle. In the first, a group
of actions took about 36 ms to commit, while applying it or syncing it on any replica rarely took 20.

An action is about 1,270 bytes of log, by the spacing of snapshots, so that rate is 35 to 45 MB/s to each follower. A plain TCP stream between these
machines carried 44 to 116 MB/s, so the network explains part of the limit and not all.

For a steady load the default ledger comes first: its blocks hold about 21,000 trades a second, by calculation.

