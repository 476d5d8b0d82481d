# The load tool with 400,000 desks

## The problem

`veil load --through exchange` had never run more than 2,000 traders, and took about 3 ms a trade ([load-through-desks](load-through-desks.md)). It also steered every taker to its maker.
A model measured all of this. Unless a run is said to be on an idle machine, it shared 18 cores with compilers, so trust its CPU times more than its waits.

## What was found and changed

| Finding | Change | Its own gain |
|---|---|---|
| A desk never learnt that a quote rests, and read each through a gateway after 250 ms | An acknowledged `Set` says so | From 3,351 such reads for 3,800 splits to 1,396 for 24,000 |
| The p99 was 255 to 400 ms even at low rates, and up to a tenth of `Open`s were sent twice. In a later run, 25 `Undecided` answers came with 36 repeats. The likely cause is a ticket ahead of the log's clock | The first repeat after `Undecided` comes in 10 ms | Not measured alone |
| Each desk checked each receipt and stamp singly | `Checked` takes a message's receipts together, once for all desks | Not measured alone. Separate wallets would each check their own, so this understates their work |
| A starting desk looked each note up twice | It leaves that to its first round | One call of three |
| On a starved machine, 2,000 and 4,000 trades a second each got no receipt for 50 s or more | The tool has at most 256 questions and 256 retries under way, and desks [halve fewer notes](moves-for-orders.md) | No later run collapsed, but those also had more CPU |
| Each step of an order looked its note up in two trees, and rewrote unchanged indexes | Hash maps, and no rewriting | Not measured alone |
| Makers requoted thousands of idle markets in turn | They requote where they last traded | Not measured alone. It is kinder to the exchange's caches too |
| The busiest taker would run out of FEE after 125,000 fills | Long runs deposit more | |
| A maker's desk that stopped lost its guard, and [the run never closed](bugs/load_leaves_unguarded_quote.md) | It is guarded at each new quote | |

## Against 0.4.0

The two commits ran alternately, three times each, on an idle machine of 32 EPYC cores. Real provers used what the nodes and the tool left.

```sh
FLAGS="--block-time 6s --provers 2 --prover-slots 6" benches/whole-path.sh --through exchange --rate 5000 --traders 50000 --seconds 21
```

These are microseconds for each receipt, in seconds 10 to 15.

| | 7a32b546 | 6a9984a0 |
|---|---|---|
| The exchange's leader | 577, 606, 576 | 270, 251, 276 |
| Its other two members | 306, 331, 295 | 49, 51, 52 |
| Two gateways | 309, 340, 300 | 208, 208, 209 |
| The sequencers' leader | 414, 460, 400 | 585, 568, 608 |
| Two followers | 342, 391, 327 | 517, 454, 518 |
| The builder | 67, 55, 54 | 118, 112, 115 |
| The tool | 529, 549, 525 | 1,013, 1,021, 1,016 |
| p50, p99 in ms | It shows none while it trades | 45, 122; 70, 239; 45, 132 |

The new path made half a move a trade in those seconds. Its first run went on to have 5,257 trades refused by second 20, for the provers' backlog. The old path had none refused.

## The brief's load

Two runs of 6a9984a0 sent 5,000 trades a second from 400,000 traders for 51 s, with the simulator's stand-in for proofs and blocks of 2 and 3 s. Neither had a busy second.
Funding took 37 and 47 s, and the tool grew to 3.8 GB. No trade was refused. The first five seconds had a p99 of 1.8 and 2.5 s. From the third five on, the p50 was 43 to 71 ms and the p99 130 to 237.
The tool took 770 to 940 µs a trade then. With 100,000 traders at 7,000 a second it took 650.

A third run, at 3e22f484, went to its end. All 255,545 trades were final, and all 400,000 traders recovered exactly. Over the whole run the p50 was 62 ms and the p99 445, of which 19 and 346 passed before the taker's
order left, mostly while a quote opened or a desk started.

**The tool's profile is flat,** which was a surprise, as signatures were expected to be most of it.

| Part | Share |
|---|---|
| The desks' own logic and their trees, with 8% in small generic functions | 30% |
| Signatures, keys, seals and hashes | 23% |
| Waking threads and tasks | 18% |
| Allocating and copying | 13% |
| The rest of the kernel, the network and the tool's own code | 16% |

So the cryptography's floor is about 190 µs with this many moves and starts. Much of the rest looked like misses of the cache, so each desk was [given one thread for good](load-pinned-desks.patch).
That lost: 859 and 929 µs against 722 and 777. A change that needs no signature takes the tool about 30 µs, and is the largest part that lasts. A cheaper path for it through the desk was not tried.

## Independent makers and takers

`--through book` leaves the trades to the book. Its model of balances must take the desks' word for each fill, so it takes one only when both sides agree, and the ledger's balances then check that.
Replaying the book in the tool would also check priority, but needs the exchange's order of arrival, which no client sees.

It has its own generator with deep pockets, since the reference traffic's relies on knowing each trade's result. Copies do not share its markets, as each needs both sides of a fill.

One run had 1,500 markets, 1,000 orders and 100,000 changes a second, 20,000 resting orders and a jump, with the stand-in for proofs. It made 31,882 fills, and broke no promise. Outside the jump, an order's p99 was 23 to 53 ms.
At the jump, the 36,000 cancels took up to 352 ms, 373 orders were refused as overloaded while makers signed again, and the p99 was 1.2 s.

A million resting orders were not run. Nor were more than 200 connections, and the machine allows a process only 20,000 descriptors.

## The headline run

This has not been run. The counts come from the costs above, and from [fifty-thousand](fifty-thousand.md). Each machine has 8 cores.

| Role | Machines |
|---|---|
| Sequencers | 3. The leader is the likeliest limit while traders are new |
| Exchanges | 4 of three members each |
| Gateways, builders, ledger replicas | 4, 4 and 3 |
| Provers | 85, for 30,000 trades and up to 15,000 moves a second |
| Loads | 12, so that each has 7,500 trades in a busy second. Six carry ordinary seconds |

```sh
veil cluster init --hosts hosts.txt --out cluster --aged 200000000
# On load machine N of 12, with TIME twelve minutes ahead:
veil load --cluster cluster --out run --through exchange --rate 30000 --traders 400000 --seconds 1200 --seed 1 --share N/12 --start-at TIME
```

Nearly every trade of the first seconds needs a move. To meet that at a lower rate, use `--rate 10000 --burst 30000 --burst-at 120 --burst-seconds 1200 --seconds 1320`, though a burst has no busy seconds.

## A question for separate machines

At 30,000 trades a second the tool alone needs about 24 cores, so one machine cannot say which node limits the whole path. The sequencers carry that rate when they get only fills.
Do they with real desks' moves and reads, and do the exchanges and gateways? A short run with bursts and no top-up of proofs answers that.

They do not: [the burst stopped all fills](bugs/burst_stops_fills.md).

## Funding in shares

In that run, six shares took 319 to 413 s to make their deposits final. A block takes 65,536 deposited notes. Each share funded every holding of every trader who could deal in it, which by estimate made two million notes.

| Option | Judgement |
|---|---|
| Draw the share's trades first, and fund only what they touch | Chosen. It leaves the trades as they were |
| Give each share its own traders and tokens | It needs the fewest notes in a long run, but has six times the markets |
| Deposit while trading | It would mix the funding's cost into the waits |

In the next short run, the deposits were final after 68 to 80 s. That version funded only the tokens that a trader gives, which failed the test of shares. Funding those that it receives too has not been timed.
In 20 minutes at 30,000 trades a second nearly everyone trades, so by estimate such a run still needs five minutes. A wide trader now starts with fewer notes in a share, which may spare it some first moves.

## Retries in an overload

After the burst, each load still had tens of thousands of trades waiting to be tried again. A trade that waits 10 s for its turn now counts as refused.
That was not enough: in the next overload, one load's receipts had a median wait of 141 s, of which 119 passed in the tool. Trades also wait, with no bound, for their makers' quotes and for the trades that pay for them.

Skipping the first search of a starting desk would spare the leader a list and a look-up for each. It was dropped, because a real wallet that starts makes that search too.
