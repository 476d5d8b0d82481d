# Spacing: refusing orders before they are signed

A model designed and measured this. It replaces the *patience* of [an earlier fix](bugs/burst_stops_fills.md), and keeps that fix's window.

## Problem

At four times its capacity, a leader on one core carried 27 to 47% of it. Every shed order was logged as a decline, at 40% of an order's cost, and its desk had often made a move for it.
On the small cluster below, the old code carried 118, 42 and 47 trades in a burst's first seconds and then none, and it had not recovered 30 s after the burst.

The floor is the capacity itself. An order that is never signed costs the log nothing, so all of the log's time can go to orders that are served.

## What the exchange tells wallets

| Option | Why not |
|---|---|
| A share of orders to refuse, as in a prototype that carried 95 to 107% | One client that ignores it drives the share up for everyone else. So a flood would shut honest traders out, which turns for credit had prevented |
| A flag, with each wallet keeping few orders unanswered | A crowd of wallets with one order each has nothing unanswered |
| **The same greatest rate for every stream** | Chosen. Small senders never notice it, and the exchange can hold a stream to it that does not keep it |

A rate under one a second works as a chance for an idle wallet, so one number serves a single daemon and 40,000 wallets. It travels in messages that are sent anyway, so it can be a second old.
The exchange therefore sums the spacing that each order's stream was last *told*. That gives the number of senders however late they heard, and the next spacing is that number over the rate that it wants.

## The model

`crates/exchange/src/matcher/overload_tests.rs` runs the real window, spacing and wallets' buckets against a log of 8,000 orders a second, whose speed varies by a quarter. The burst is four times that, for 15 s.

| Senders | Carried | Served p99, ms | Refusals that were signed |
|---|---|---|---|
| One stream | 100% | 174 | 0.2% |
| Eight streams | 100% | 160 | 0.2% |
| A thousand | 99% | 165 | 0.5% |
| Four exchanges, with eight each | 100% | 217 | 0.4% |
| Eight, with the log 80 ms away | 98% | 273 | 0.5% |
| 40,000, which hear once a second | 93% | 798 | 2% |
| Eight that ignore the spacing | 94% | 208 | All |
| 40,000 that ignore it | 90% | 1,051 | All |

The p99 is always the onset. After the first second, no order of the first row waited over 83 ms. Those who ignore the spacing get a signed refusal for only one order in twenty, and the rest are rejected without the log.

A burst of only twice the capacity had a p99 of 593 ms, and one that hit an idle exchange 1,048 ms. They take a second to tell from a busy second or a cold start, which is the price of refusing nothing in those cases.

## On real processes

These runs had one sequencer, which shared one core with a gateway, a builder, the ledger and the prover. The exchange and the load had three more. The build was lightly optimized and the machine was busy, so
waits are rough, and the capacity varied from 300 to 550 trades a second. At that size the window's least 64 orders take 100 ms, so the target for waits cannot be judged here. Each line is one run of a burst of 15 s. The runs from desks that ignore the spacing were cut short, and the others had every balance exact.

| Load | Offered a second | Receipts a second | In the last 10 s | Served p99 | Slow at the start for |
|---|---|---|---|---|---|
| `--through exchange` | 1,600 | 334 | 390 | 1.3 s | 2 s |
| `--through book`, before spacing | 2,400 | 132 | 110 | 18 s | All of it |
| `--through book` | 2,400 | 400 | 410 | 1.1 s | 2 s |
| The same, again | 2,400 | 310 | 380 | Over 3 s | 7 s |
| The same, from desks that ignore the spacing | 2,400 | 80 | 70 | Over 12 s | All of it |
| That, with their questions counted as declines | 2,400 | 190 | 215 | Over 8 s | All of it |

Through the book, more than half of the orders that were served found nothing to trade with. In the first two runs, the exchange shed about 2% of the refused orders and desks failed the rest unsigned. Waits were usual again within 1 s of the burst's end.

**The start of a burst misses the target.** Desks whose notes are all in use hold their orders back and halve those notes through a gateway. So the exchange saw 1.3 to 2 times what it served, and needed a second to be sure.

**Desks that all ignore the spacing still take the log's time,** unlike the model's senders. They abandon and read each rejected order, through the exchange and then a gateway.
So the exchange counts those questions as declines, which took the log's wait from 470 to 110 ms. That still leaves only half of the capacity. The sequencers' leader should give such questions and plain moves a fixed share of its time.

**Cold starts and failovers are shown only in the model.** One run had a full cluster on the four cores at 250 trades a second. It carried only half of that for its first 5 s, and refused 730 trades in the next 5, in which
the sequencers' leader was also killed. A later kill of the exchange's leader refused none.

## What failed

- **An average as the capacity.** The first declines took the log's time, so the average fell, less was let in, and the overload ended and began again. Eight streams had 56% carried. The best recent rate gave 97%.
  It is too high, which left a standing queue, so the aim is trimmed slowly. That took the longest wait at four far exchanges from 149 to 95 ms, and cost the crowd 2 points.
- **The best rate of 100 ms.** The orders that fill the window made the log seem 47% faster, and the overload was seen after 350 ms in place of 125.
- **The queue's growth while the log answers.** It worked in the model. A real log that is short of cores answered in lumps 300 ms apart, each gap passed for a pause, and the overload was seen after 6 s.
  So the sign is now how fast orders come, which a stall does not change, and a gap behind a queue must last 500 ms to count as a pause.
- **An excess from 1.25 times the capacity.** It would refuse part of the reference traffic's busy second at an exchange that carries twice the usual rate.
- **A timer to end the overload.** After a slow spell of the log, the spacing had not grown back when the timer ran out, so the overload began again with a full queue. It now ends only once less comes than may.
- **Any decline for any shed order.** If all ignore the spacing at four times the capacity, declines alone need 120% of the log.
