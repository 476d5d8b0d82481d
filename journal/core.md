# One core, credit and parcels

This entry replaces the threads and valves of [the receipt path](sequencer.md) and [overload](overload.md). The current
figures are in `docs/performance.md`.

## Problem

Release 0.2.0 carried about 30,000 trades a second with cores idle. Two threads shared the book under a mutex, eleven
limits guessed at a queue that the leader could see, and no failure replayed from a seed. A review also showed that one
gateway could get a receipt for an action that can never be proven, and every gateway held the receipt key.

## The roofline

For one direct swap, on three replicas. The times are rough, from profiles of the runs below, on shared 8-core Zen 5 machines.

| | Leader | Each follower | Its gateway |
|---|---|---|---|
| Bytes in | 745 | 745 | About 900 |
| Bytes out, bodies through the log | 1,740, measured | | 1,080, measured |
| Bytes out, bodies broadcast | 300, measured | | 2,700, measured |
| Executing it | 8 to 12 µs | The same | The same |
| Its two signatures | 25 to 40 µs, on one of the three | | The same, and 30 µs to unseal |
| Signing the receipt | 13 µs | | |
| The core, which is serial | 7 µs | 3.5 µs | |
| Consensus and the log | 10 µs | 6 µs | |
| The network's tunnel | About 20 µs | About 12 µs | About 60 µs |

A receipt needs three round trips and one sync, so about 7 ms where machines are 2 ms apart. The core allows 140,000 a
second. Links of 44 to 116 MB/s allow 25,000 to 65,000 if the leader's one tunnel carries every body twice, and 60,000 to
155,000 if it does not. A leader that checked every signature itself would need about 110 µs a trade, which is 72,000 a
second on 8 cores that do nothing else. So 90,000 needs both the bodies and the signatures moved off the leader.

## Decisions

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who owns the book | One thread, which takes inputs and returns outputs | A mutex | Nothing waits for a lock, and the simulator can run it |
| Who signs receipts | The leader, on all cores | Gateways | A stolen gateway could burn the bond |
| What a gateway sends | The bare action | The action with its posted form, 1,178 bytes | The sequencer must work that out again anyway, and it saves a third of the bytes |
| Where broadcast bodies are stored | In the log. A follower fills an outline back in before it appends | A second store of parcels beside a log of references, which was the first proposal | Rejoining, snapshots and deleting the log stay as they were, and a parcel is only ever a cache. Reasoned, not built |
| Who checks signatures again | Any one sequencer | Every replica; or a second gateway | The first triples the dearest step. The second needs gateways to know and tell each other apart. Neither was built |
| Hashing an action | Sixteen legs at once, one in each vector lane | One leg at a time | It is done four times a trade. The old way was 32 permutations, about 20 µs by the wallet's profile |

The first step, 42a371b, only made the groups in the log small. Its own measurements were lost, so none are given here.

## Bodies through the log, or broadcast

f87f3f5 sends every body through the leader. Today's code does so below 12,000 actions a second, so one build could be run
both ways. These were 10 s bursts of 50,000 a second, one run each, on three sequencers, three gateways and four load
generators of 8 cores. The chain was new, and admission was switched off so that no provers were needed.

| | Admitted | p50, p99 | The leader's cores | It sent |
|---|---|---|---|---|
| Through the log, with the leader checking every signature | 89% | 55, 118 ms | 6.9 | 87 MB/s |
| **Broadcast, with followers vouching** | 96% | 29, 73 ms | 6.1 | 15 MB/s |

Broadcasting costs a gateway 2.5 times the bytes, and makes a commit depend on the gateways' links to a follower. That is
the wrong trade on a slow link or at a low rate, so the leader asks for it only in heavy traffic.

## What went wrong

- **We expected cryptography to be the cost at 5,000 a second. It was waking threads.** The leader used 4.6 cores, which
  is 900 µs a trade: each trade was its own parcel, entry and sync, and crossed a dozen threads. On these virtual machines
  a wake-up leaves the guest. With one runtime thread and larger messages, p50 went from 9.5 to 8.0 ms.
- **Smaller messages made it slower.** Gathering a 64th of what is in flight, and not a 16th, took p50 at 50,000 a second
  from 29 to 49 ms, and the share admitted to 79%. A sixth, with two runtime threads in place of eight, gave 31 ms and freed 0.6 of a core on each follower.
- **Nearly all of those runs' refusals came in the first two seconds.** Credit had faded to 32 on the quiet stream, and took
  four or five round trips to grow. The line that built up meanwhile was taken for an overload. A quiet stream now keeps
  256, credit triples in a round trip, and a line must have waited to count.
- **Running the builder under `SCHED_IDLE`** gave a p50 of 27 ms against 29. We left it at a low niceness, because on a
  machine shared with provers it would then get almost nothing.
- **Parking leaked credit.** A parked action returns its credit, so that orphans cannot stall a gateway. But chains cross
  gateways, so many actions are parked for a moment and then enter the log anyway. On the harness's slow log, about 2,000
  got in on 512 of credit. Gateways heard nothing for 3 s, and blamed the quorum. A woken action now takes credit again, and the
  leader speaks at least four times a second.
- **The runtime's blocking pool is no pool of workers.** With at most 32 jobs at a time it still grew to about 140
  threads in a storm of resends, and the leader to 1.4 GB, which failed the harness's bound. A sequencer now keeps one
  thread for each core at most, and wakes the one that ran last.
- **The quickest commit is a poor baseline.** In a model, a disk that became slow looked like a queue for 20 s, with every
  gateway held to 32. A wait that the narrowest window does not shorten now raises the baseline.
- **A controller that suits 3 ms commits swings at 100 ms.** In the same model it used 88% of the log. Its gain now falls
  with the time of a commit.

Gateways refuse on a common beat for a reason that we did not measure apart. Every refusal also dooms what its client signs
in the next round trip, through any gateway, so three gateways that refuse in turn should waste three times as much.

## How much of a queue to allow

Single runs of 4 to 6 s with five load generators, on a new chain and fresh processes, with admission switched off.

| Leader's queue; wait before an overload | Offered | Admitted | p50, p99 |
|---|---|---|---|
| 35 ms; 70 ms | 50,000 | 95% | 25, 64 ms |
| The same | 90,000 | 81% | 52, 142 ms |
| 60 ms; 70 ms, with smaller messages and three runtime threads | 90,000 | 92% | 61, 121 ms |
| 70 ms; 200 ms, and 512 of credit at rest | 50,000 | All | 26, 164 ms |
| The same | 90,000 | 88% | 51, 189 ms |
| The same | 125,000 | 58% | 103, 211 to 301 ms |

We kept 60 ms and 200 ms. It admits a burst that the path can carry, at the price of slower refusals when an overload
begins. The runs in `docs/performance.md` had those values, but not the gateway's own limit on unused credit, which was
added for slow links at the same time and may slow a burst's start again.

- **The first second of a burst still waits about 170 ms**, even when nothing is refused. More credit at rest did not cure
  it. On a cluster that had carried a burst before, the same rate gave a p99 of 89 ms over its first 3 s. We suspect fresh
  memory, TCP's slow start and the first call to a follower, and measured none of them.
- **At 90,000 no machine is full.** The leader uses about 6.5 of 8 cores, of which the builder has 1.5. Why waits grow
  before the cores run out is not known. Timing each stage of a parcel is the next step.
- **Past capacity the receipt rate falls a little**, to about 73,000, probably because doomed descendants use the path too.
- **Failover at 5,000 a second:** by the replicas' logs, another led within 0.21 s of a kill and 0.83 s of a pause. The
  clients' records of that run were not collected, so the pause in receipts and any refusals are not known.
