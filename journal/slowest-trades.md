# What the slowest trades wait for

## The problem

In every run on separate machines, over 1% of takers waited four to five times the median, [whatever a pass through the log took](where-time-goes.md).
The floor is one pass for a trade on a standing quote, and two if its maker must open a quote first. A fifth of the reference traffic's makers are no market makers, so its p99 cannot be under two passes.

## The method

A model had each desk note what stood in an order's way, and had the load print those steps for each trade. [The patch](slowest-trades.patch) applies to 4fb60116.

The runs were of `benches/targets run one-exchange --rate 400 --round-trip 70 --traders 10000`, with one node for each role, on four cores and with a lightly optimized build. A pass then took 150 to 175 ms.
So about 65 trades came in a pass, against 100 at 5,000 a second and 20 ms. Waits below are in passes. Each run was made once, and other work shared the machine.

That scale distorts two things. An order gives up after 10 passes, where it would have 75. And 30 s have only the trades of the first 2.4 s at full size, so over 40% of trades were a maker's first quote on a side.
Runs with ten tokens stand for the later time, in which the makers' quotes are open.

## What they waited for

At b1623117, 223 of 15,959 trades were refused after a minute of retries, and the served ones had a p99 of 13 s. The long waits were those of a few of the busiest takers.
Without the trades of the ten busiest, the p99 was 6.4 passes, and the slowest 2% spent their time as follows.

| Waiting for | Passes, as a mean | Share of those trades |
|---|---|---|
| The taker's own note, which an earlier order had | 3.1 | Over 70% |
| The same, in a try that missed its deadline | 1.5 | 12% |
| The taker's pass | 1.1 | All |
| The note that a market maker splits its quotes from | 0.8 | Over 18% |
| The pass that opens the maker's quote | 0.9 | 77% |
| A casual maker's own note | 0.4 | 10% |

Merges, notes for fees, look-ups and spacing were not among the causes. A deposit's move goes with its order and adds no pass, and connections cost only the first quarter of a second.

**The desk made more notes only for a crowd, and a steady stream is never one.** A note serves one order in a pass. It was halved once four similar orders had come within one and a half passes, for one asset.
A trader with one to four orders in a pass, over all of the assets in its note, outran that note and never showed a crowd. Traders follow Zipf's law, so some are in that range whatever a pass takes.
The [simulated shapes](choice-of-notes.md) had missed it, as their takers had twenty or more orders in flight.

Makers' first quotes had the same fault. A second note to split from took 16 orders within 250 ms.

## The changes

| Change | Measured on | Before | After |
|---|---|---|---|
| After three waits, any short-lived order that has waited halves its note | Trades refused | 223 of 15,959 | None of 11,900 |
| | The p99 of stretches of 5 s, after the first | 3.6 to 10 without the ten busiest, and 100 or more with them | 3.2 to 3.3 with them |
| Three resting orders that wait, and came apart, get a note each to split from | A simulated quote every 70 ms, at passes of 107 ms | The 40th took 17 passes, and the queue was growing | One pass from the 15th on, for 3 more moves |
| The load wakes an idle desk to renew its guard, as a daemon does | Orders that a lapsed guard cancelled, in 55 s with ten tokens | 43 | None |

The first change was measured as a prototype that wanted two notes fewer. It made 0.019 moves a trade in its run, and those notes stay. The second was also run on real processes, but the machine was too busy to show its gain.
The third mends a fault of the load tool, and no wallet gains by it.

With all three and ten tokens, the second half of a minute had a median of 1.0 passes, a p99 of 2.9 and a p99.9 of 3.6. The slowest 2% then spent most of their time in the two passes that they must make.

| Option | Result |
|---|---|
| Halve from the first wait, and want three notes for each order | Together with the third row, the p99 was 3.0 against 3.2, for 0.037 moves a trade against 0.019. Two orders at once would pay a fee, and a stream of 5,000 a second made 168 notes where a test allows 140 |
| Halve for every order that has waited, with no bound | Not built. A stall would add a move for each order that it held up |
| More notes to split from once two wait | The simulated queue was gone five quotes sooner. Three orders at once would pay a fee |
| Sign a split on the successor of one that is in flight | Not built. It needs no more notes, but one decline would fail all the orders behind it |

## What remains

- **A cold start takes tens of passes.** A halving sends one asset, so each asset's notes double in turn. The first 5 s had a p99 of 7.5 to 33 passes, and in the worst runs the busiest takers missed deadlines.
  At full size that is under a second, by calculation. These runs were made before a backlog's notes were cut up in one pass.
- **Moves are still far above 0.05 a trade in a short run.** Over four fifths of them were makers' first quotes, and [each needs a note of its own](whole-notes.md#what-remains). Most others readied a casual maker's deposit.
- About one taker in a thousand found no quote, and was tried again. That was not traced.
- Nothing here shows the waits for a core in a busy second, which only separate machines can.
