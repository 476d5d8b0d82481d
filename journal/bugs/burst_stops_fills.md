# A burst through exchanges stops all fills

[Spacing](../spacing.md) has since replaced the shedding that this entry describes.

**Fills no longer stop, but the aim of 90% of capacity is not shown on real processes.** It was seen in one run of commit 0ae49db6 on [separate machines](../figures-before-0.7.0.md#the-whole-order-path). Each of six loads ran:

```sh
veil load --cluster cluster --out run --through exchange --rate 5000 --traders 400000 --seconds 130 --burst 30000 --burst-at 100 --burst-seconds 15 --seed 1 --share N/6 --start-at TIME
```

Two loads had not finished their funding, and began 34 s late. So about 20,000 trades a second were offered from second 100 to 115, and 12,000 from 134 to 149. Four loads had no new trades after second 130.

Each figure is a rate a second, over the six seconds before.

| Second | 96 | 108 | 114 | 126 | 150 | 162 | 174 |
|---|---|---|---|---|---|---|---|
| Fills at all exchanges | 5,371 | 2,417 | 288 | 1 | 0 | 1,021 | 7,415 |
| One exchange's first checks | 1,593 | 12,946 | 19,315 | 10,870 | 8,828 | 6,236 | 1,844 |
| Its commands that the log judged | 2,805 | 7,582 | 8,114 | 4,528 | 4,266 | 6,178 | 3,426 |
| Their mean wait for the log, in ms | 20 | 795 | 1,262 | 2,321 | 2,688 | 1,337 | 41 |
| Its rejections | 0 | 5,811 | 16,465 | 7,021 | 4,929 | 616 | 50 |
| Growth of the log's marks | 4 | 3,342 | 6,052 | 4,171 | 2,840 | 2,972 | -5,480 |

## What is known

- The first burst alone did it: eleven seconds after its end, with 5,000 a second offered, nothing filled.
- The sequencers' leader was short of cores. It used 5.2 to 5.8, of which its workers took 3.2 to 3.9, and those waited for 3 more. The machines' network takes some of the rest.
  Its core thread used under 0.3, and a commit still took under 10 ms. One exchange, one gateway and one load were looked at, and used at most 2.3, 2.2 and 4.5 cores.
- At 5,000 a second the leader already used 3.6 cores, half of that in its workers. So this cluster's capacity is probably under 10,000.

## The first guesses

A desk sends an order again after 250 ms, and then reads it through a gateway. Once commands wait longer than that for the log, each order costs the leader several signatures, and orders
that are given up cost a bar too. An exchange's credit is a fixed number of orders, which allows seconds of waiting when the log is this slow. The tool's own retries add to the load, and
its steered trades fill nothing when an order is repeated, so real traders might fare better.

The next steps are to profile the leader's workers, to bound an exchange's credit by time, and to let reads and repeats give way to new orders. A local leader that is kept to two cores should show the same.

## The cause

A model reproduced it on one machine, with the sequencers' leader kept to one core by `taskset`. That leader carries about 3,500 trades a second.

```sh
veil load --cluster cluster --out run --through exchange --rate 500 --traders 20000 --seconds 22 --burst 8000 --burst-at 4 --burst-seconds 8
```

The queue formed at the leader's workers, which take jobs in order. It could hold 2,048 orders of each exchange and 32,768 requests from gateways, each of those with two signatures.
Once it was 250 ms long, desks repeated and read every order, which kept it long after the burst.

## The fix

1. An exchange has a *window*: 64 orders, and what the log judges in a round trip and 15 ms, [later 30](../leader-waits.md). The rest wait at the exchange, where cancels overtake them.
2. It gathers commands into larger parcels as the log falls behind. A cancel goes at once.
3. The leader's workers have at most 64 reads and bars at a time, and as many cancels.
4. A desk waits a second before it repeats or reads an order.
5. An exchange counts as overloaded until it has shed nothing for 500 ms. Before, shedding cleared its lines, which ended the overload and let them grow again.

| Build | Fills a second in the burst | Mean wait for the log | Last fill, after the start |
|---|---|---|---|
| Before | 0 to 550 | 580 to 1,500 ms, for 20 s | 42 s |
| A first form of 1 to 4 | 160 to 1,400 | 80 to 280 ms | 29 s |

Each row is one run on a busy machine, and the changes were not timed singly. A second, profiled run of the fix had only 90 to 610 fills a second.
With the leader's [rounds](../leader-intake.md) too, `--through book --changes 1 --burst 12000` kept 1,400 to 1,960 fills a second through the burst, at a wait of 65 to 120 ms.
The wait was 20 ms two seconds later, but the tool took another 18 s to send the orders that it had held back.

The final form has run only against a model of the log, in `crates/exchange/src/matcher/overload_tests.rs`. That has one and four exchanges, near and far, at four times the capacity.

## What failed or was dropped

- Two turns for reads were too few. On separate machines only half of 5,000 trades a second then got receipts. A worker's turn took 1.8 ms there, and every desk that starts lists its orders. That cause is inferred from the metrics.
- The window first counted the verdicts of a fixed time. The test showed that several exchanges get theirs in lumps, so the queue grew to 130 ms. It now averages over a whole wait.
- The least wait of any parcel could stand for the round trip. But it is too short for good once a near replica is lost, and it grows with the queue if it is ever forgotten. So the exchange times a listing.
- A refusal could skip the log. But an exchange is not trusted, and could open the order later. So each still costs the leader a mark, though no check of a signature.

## What is left

Desks that start, and their plain moves, reach the leader through gateways, and take their share of it whether or not their orders are then shed. A cancel that takes over 100 ms is repeated by every route.

## Changes of leader

The same cluster, with no limit on cores and the first form of the fix, carried 2,000 trades a second while leaders were killed. Receipts paused for 147 and 196 ms at two deaths of
the exchange's leader, and for 212 ms at one of the sequencers'. None was refused.
