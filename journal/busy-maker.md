# Why a busy maker fell behind, and what fills a daemon's memory

A language model traced both. The machine was shared, and had four cores for this work, so trust counts and simulated times most.

## The problem

`benches/targets run busy-maker` carried 450 trades a second of 5,000, on machines that were nearly idle. Four cores of one machine also carried 450, of 1,500.

**One core was full, and it was the maker's desk.** Each poll tried up to 32 waiters of each of 21 queues again, and each try reserved and released notes. The load polls that desk at least three times for a trade.
About half of the load's samples were in that search. The queues stayed full because the choice of notes also failed once a backlog had formed.

## The floor

The maker has 30 of the largest trades of each asset, and a trade is a seventh of the largest on average. So at 5,000 a second it gives its whole stock of the shared asset twelve times a second.
Each stock is also a random walk that reaches zero, so at times no wallet could pay on time. A model of an ideal wallet, which needs no notes and holds a trade's funds for a fixed time, played the traces of seeds 1 and 2:

| A trade holds its funds for | Trades that wait for funds, as maker and as taker | p99 as maker | As taker |
|---|---|---|---|
| 14 ms | 3 to 4%, and 8% | 24 ms | 25 to 26 ms |
| 30 ms | 8 to 9%, and 17 to 18% | 58 to 59 ms | 57 to 58 ms |
| 40 ms | 10 to 11%, and 22 to 25% | 84 ms | 77 to 78 ms |
| 60 ms | 15 to 17%, and 35 to 37% | 149 to 155 ms | 117 to 118 ms |

A brief quote holds its funds for two passes. **So even an ideal maker meets 100 ms only if a pass takes under about 22 ms.**
The desk's one thread is a second limit. In the simulator it took about 250 µs for a brief quote, with none of the load's changes of price. By calculation that allows at most 4,000 a second.

## The method

The example `busy` of `crates/order-sim` had hidden the fault, as it leaves out a trade that the desk cannot pay for yet. Its *planned* shapes hold such a trade back, as the load tool does, and count the wait from when it was due.
Each figure is one run of seed 1, at 5,000 trades a second with 30 largest trades of each asset. A round trip is 20 ms, and the first 0.4 s are left out. A dealer's wait ends when its quote stands.

| 8,000 trades | Median and p99 wait before, in round trips | Moves a trade before | Wait after | Moves after |
|---|---|---|---|---|
| Taker, one market | 1.1 and 6.1 | 0.099 | 1.0 and 1.3 | 0.041 |
| Taker, 20 markets | 12.1 and 25.2 | 0.27 | 1.0 and 2.0 | 0.080 |
| Dealer, one market | 32.5 and 42.5 | 0.25 | 1.1 and 6.4 | 0.043 |
| Dealer, 20 markets | 9.0 and 23.8 | 0.22 | 1.1 and 6.0 | 0.080 |

The later figures include other changes of the same day to the desk. Most moves make the first notes, and the second halves had 0.015 to 0.029.
The test of catching up also passes with only the order by size turned off, so it guards these changes together and not that one.

## What each change gains

These are p99 waits, and moves a trade, of a prototype with switches. Each row adds to the one above.

| Change | Taker, 20 markets | Dealer, one market | Dealer, 20 markets |
|---|---|---|---|
| None | 25.2 and 0.27 | 42.5 and 0.25 | 23.8 and 0.22 |
| A pause after trying many waiters in vain, which is only for the CPU time | 18.4 and 0.33 | 37.8 and 0.23 | 26.9 and 0.26 |
| Only the oldest order merges, and reserves notes | 19.1 and 0.059 | 21.6 and 0.065 | 25.9 and 0.070 |
| The largest of 128 orders goes first, and the oldest first waits a round trip | 3.5 and 0.053 | 25.7 and 0.034 | 19.0 and 0.059 |

What remained was the start. A new wallet doubled its notes once a round trip, so its first orders waited 0.6 s, and the backlog lasted for over a second. Cutting a note into 16 at once took the last column's p99 from 22 to 6.5, in runs of 7,000 trades.
Waiting two round trips for a busy note, and not one, then took its late moves from 0.16 to 0.034, in runs of 6,000.

| Tried | Why not |
|---|---|
| Counting a whole queue as the crowd that halving serves | It caught up twice as fast, but made more notes than a stream needs. Beside cutting it gained little |
| Cutting into 64 | The p99 was 11.5 against 6.5, and a note remembers only sixteen moves for its exit |
| Leaving half of the note uncut | The p99 was 13.0 against 9.1 |
| A backlog from 32 or 64 orders, and not 9 | Without cutting, it took 0.13 and 0.18 moves a trade, against 0.10 from 17 |
| A window of 512 orders | The small orders starved for longer, and the p99 was 26 against 17 |

Cutting goes through a gateway. At first a cut that got no answer kept its note for 4 s, as other moves do. With the gateway paused, all 256 immediate orders of a new wallet's batch then timed out, and before cutting all had been done in 0.3 s.
So a cut is given up after 500 ms. The desk then halves for a minute, which needs only the exchange.

## On real processes

Four cores cannot hold the cluster and this load, and a trade took about 500 ms on them. Offered 1,200 a second for 8 s, the old desk carried 296 at 0.22 moves a trade, and the new one 579 at 0.14.
Each ran once, and every balance was exact. The new run had 155 refusals for batches that waited to be posted, with blocks of 1 s.
So these runs do not show what separate machines carry.

A real daemon that quoted a tenth of its funds on each side, against 200 orders a second, left 3.3% not filled in full and made 0.039 moves an order. That was one run, with no control.

A trace's traders had FEE for 125,000 actions. By calculation `busy-taker` would have run out after 25 s at 5,000 a second. They now get enough for the whole trace.

## A quote that is set faster than it is answered

`load_queues_behind_poor_maker.py` mostly failed, and its control once had no receipt for 53 s. The guess was that the load tool was at fault: since d3450615 it opens a brief quote for each trade that finds its standing quote used up.
**The fault was in the desk, so any maker could meet it.** A call that sets a quote is answered only once the quote's latest setting stands. The script's maker sets each of two quotes about 1,000 times a second, so thousands of calls waited, for up to 10 s.
Each step of a quote looked all of its calls up, to drop those that had ended. On b1623117, `advance_stirred` had 70% of the load's samples. Now an unsettled quote drops only its oldest calls, and looks at no others.

One build with switches played each row once, at opt-level 1. The first three rows ran together on four cores, and the last two ran beside a compiler.

| Desk, and what the tool does about a used-up quote | p99 of `receipt_ms` | Longest wait unsent | Refused | Quotes signed |
|---|---|---|---|---|
| Old, brief quotes | 8.9 s | 9.3 s | 0 | 1,222 |
| New, brief quotes | 3.3 s | 2.5 s | 0 | 1,039 |
| New, waits for the standing quote | 1.8 s | 1.8 s | 0 | 47 |
| Old, in the control | 3.7 s | 10.7 s | 1,276 of 2,400 | 3 |
| New, in the control | 1.3 s | 1.4 s | 0 | 3 |

The control signs no brief quote and takes no proceeds back, so neither caused its collapse. By inference, each taker's order waited at the maker's full desk until it was late, and its retry added more settings.
Proceeds do lie behind the opposite quote. With the new desk, each of nine attempts to take them back took one or two signatures, and at most 0.5 s. With the old one, 507 orders came to wait, and 9 s passed between two attempts.

The third row takes `write_owned` in place of `try_write_owned` in `claim_on_stand`. It is better here, but undoes part of d3450615 for the reference traffic, on which it was not measured. So the tool was left as it is.
Such calls still wait for seconds, and some end as `unknown`. Answering a call once any later setting stands would end that, and was not tried.

## Is the load honest?

Its wait counts from when a trade is due, and its maker learns of a trade only then. But that maker opens a quote for nearly every trade, like a dealer who answers requests. It sends about 3.4 changes of price for a trade and not 10,
and it signs one more order, which costs the log a pass. So it is easier for the exchange and harder for the desk than standing quotes, and it shows nothing about those. The `maker` shapes of `busy` do.

## The daemon's memory

**The daemon's data does not grow. Its locked pages do, because the allocator cannot give them back.** A wallet locks its memory if the system allows that, as it does for root, under which the benchmarks ran.
The allocator returns free pages with `MADV_DONTNEED`, which Linux refuses for locked ones. So the resident size is every page that has ever been touched.

A wrapper around the allocator counted the bytes in use, while `benches/daemon.py` placed 1,000 orders a second for a minute, with blocks of 4 s. Each row is one run, on full cores.

| Daemon | MB in use, from the 15th second | Anonymous MB resident: at 15 s, and at the end |
|---|---|---|
| Locked | 57 to 90 | 324 and 495 |
| Locked, with no huge pages | 53 to 84 | 200 and 419 |
| Locked, with arenas of 32 MiB | 65 to 92 | 333 and 393 |
| Not locked | 69 to 90 | 291 and 279, and between 232 and 309 |

A locked run of 190 s, at 1,000 to 1,500 orders a second, had 59 to 103 MB in use throughout. Its resident size was 424 MB after 25 s, 494 after 100 and 534 at the end. So the growth slows, but no bound was shown.
By reading, what is in use is bounded by the archive's cache of 32 MB, its unfiled layers of 16 MB each, and the fills that settle between two scans. So that follows the rate and the block time, and not the daemon's age.

Nothing was changed. Giving up the lock, even for a moment, would let keys reach swap, and the allocator's options gained little. An allocator that used `MADV_DONTNEED_LOCKED`, which came with Linux 5.18, would end the growth.
Each read of the archive also takes a thread, and bursts of 130 of them raised the mark by about 40 MB.
