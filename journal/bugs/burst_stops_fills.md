# A burst through exchanges stops all fills

**This is open, and has no test.** It was seen in one run of commit 0ae49db6 on [separate machines](../../docs/performance.md#the-whole-order-path). Each of six loads ran:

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

## Guesses

A desk sends an order again after 250 ms, and then reads it through a gateway. Once commands wait longer than that for the log, each order costs the leader several signatures, and orders
that are given up cost a bar too. An exchange's credit is a fixed number of orders, which allows seconds of waiting when the log is this slow. The tool's own retries add to the load, and
its steered trades fill nothing when an order is repeated, so real traders might fare better.

The next steps are to profile the leader's workers, to bound an exchange's credit by time, and to let reads and repeats give way to new orders. A local leader that is kept to two cores should show the same.

## A partial fix that was held back

[This patch](../held-back-from-0.5.0.patch), against 03e5b332, bounds an exchange's orders in flight by time. On the same layout it refused none at 5,000 a second, and fills went on through 20 s at 30,000, though they were still slow after it.
A first version let the leader check only two reads at once, and then only half of 5,000 a second got timely receipts.
The patch also fixes seed 5395 and rewrites much of the manual. It is not applied, because four tests failed with it. The causes are unknown for `kills::an_order_rests_once_and_fills_once` and the simulator's seed 1467.
