# Driving and checking the new order path

## The problem

`veil load --through exchange` must make exactly a workload's trades, so that plain arithmetic gives every balance. It did so with twenty brokers who signed
everyone's chains, and with one batch that moved a quote, took from it and moved it back. The [new path](order-table.md) has neither chains nor batches. The tool must
also grow to 400,000 traders, most of them idle, and must sign and check with the code that users get.

## Decisions

### Each trader has a real desk, while it has work

| Option | Judgement |
|---|---|
| Sign tickets in the tool, with its own choice of notes | It is the cheapest to run. But the old tool's 380 lines for notes were a second planner, and figures from it would hide what users' desks pay in moves |
| A desk for every trader, all the time | Each lists its rows once a minute and checks a signed clock each second. By calculation the clocks of 400,000 alone take 20 cores |
| **A desk that starts with its trader's first call, and stops 30 s after its last** | Chosen. An idle trader is a seed and its notes |

No news wakes a desk. It reads the leaders, the chain and the clock when it next runs. A trader signs in on a stream with its first message there.

The price is that a desk which starts asks a gateway twice before it signs, and that counts in the trade's wait. Starting it ahead of its trade would remove that, and is not built.

### Three messages in a row make a trade

| Option | Judgement |
|---|---|
| Let the book match as it likes, and feed the model with the fills | The model would take the product's word for the trades, and a trace would no longer say what its traders end with |
| One trade at a time in each market | The busiest market has about 4% of the trades, or 1,300 a second at the target. One for each round trip is about 50 |
| **`Set`, `Open`, `Set` on one stream** | Chosen. The tool holds the taker's `Open` back, and sends it between two calls to the maker's desk |

The maker's desk does not rest between those calls. So whatever either desk repeats later finds every quote out of reach, fills nothing, and the trade is tried again.

Two things had to change in the first design, both found by reading. A desk keeps a quote's stated amount open when a fill overtakes its `Set`, so the second `Set` states
only what no trade has claimed. And an exchange lets cancels overtake orders, so the cancel of a quote that is used up waits for the taker's outcome.

### The fault harness uses no desk for its own orders

A desk repeats, searches and signs again, and would so hide a lost fill or a wrong answer. The harness's twelve traders therefore sign their own tickets. Each holds the log's answer
to its cancel against what a gateway then says has spent its note, which also shows a fill after that cancel. Its customers and makers cover the desk.

One more order rests through each storm. A post-only order on the other side shows whether that is on the book, and needs no trade for it.

A first version of that check excused any break, and a model's review pointed out that a false one would pass. The harness now notes when it has most sequencers down together.

The outside checker got a power cut too. Its first run on the new path kept 21 of 22 checks. The other found a first fill that `history` dated 24 s early, by its batch.

## First figures

These are from a build at a low optimization level on three busy cores, so their times mean nothing. In both runs every trader recovered exactly.

| Run | Trades | Quotes signed | Moves | Trades tried again |
|---|---|---|---|---|
| Reference traffic, 100 traders, 10 s | 174 | 167 | 219 | 0 |
| A trace in six markets, with prices that jump | 302 | 105 | 107 | 6 |

One run had an optimized build, with the tool and the whole cluster on three cores. It offered 200 trades a second from 2,000 traders for 45 s, and all of those recovered exactly.
Of 8,905 trades, 7,481 got receipts, and the one prover's backlog refused the rest. They took 4,983 signed quotes and 6,740 moves, and so 448 posted bytes each. Eighteen were tried again.

## What is open

This is as it was written then. [load-at-scale](load-at-scale.md) and [moves-for-orders](moves-for-orders.md) go on from here.

- **Moves.** A desk splits a note off for each new quote, and moves a deposit before its first order. The reference traffic has 198,000 places for makers' quotes, and a fifth of its
  trades have a quote of their own. So a long run will have at least 0.2 moves a trade unless desks reuse their notes, and the aim of 195 bytes a trade allows about 0.04.
- The tool signs a quote only when it must. It does not force a fifth of all changes to be signed, as the design's traffic has it. `veil bench exchange` signs every one.
- **The tool's cost.** That last run took 24 CPU-seconds with its funding and recovery, or about 3 ms a trade. The old tool was allowed 0.8. Most of those trades opened a quote, and nothing has been profiled or run at scale.
