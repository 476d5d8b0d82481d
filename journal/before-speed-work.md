# Before the speed work

Where does a trade's time go at 5,000 trades a second on one exchange? Every run carried the whole load and refused nothing.
**Every run missed both targets for the wait, and the target for moves.** The machine had 13 to 15 of its 32 cores idle.

## Method

Commits 5ef9d2ca and 1d8777a3, which is 44 commits later, were each run three times, alternately and with no warm-up.
The machine was a virtual one with 32 AMD EPYC cores and 128 GiB, and nothing else ran on it. Its host was shared.

```sh
cargo build --release --locked --bin veil-unproven
python3 benches/targets run one-exchange --seconds 50 --stages --out run
```

The load is the reference traffic from 400,000 traders, with seed 1 and the stand-in for proofs. One exchange of three members, three sequencers, two gateways,
three ledger replicas, a builder, a prover and the load tool shared the machine, over loopback. The figures are of all 50 seconds, so they include the start, when every trader is new.
Each range is over all six runs, unless it names a commit.

## Against the targets

| Figure | Target | 5ef9d2ca, runs 1, 2 and 3 | 1d8777a3, runs 1, 2 and 3 | Result |
|---|---|---|---|---|
| Receipts a second, of 5,010 offered | | 5,007; 5,007; 5,006 | 5,007; 5,006; 5,006 | |
| Refused | 0 | 0; 0; 0 | 0; 0; 0 | Met |
| Wait for a receipt, p50, ms | | 37; 40; 44 | 38; 37; 39 | |
| Wait for a receipt, p99, ms | 100 | **541**; 137; 141 | 104; 117; 120 | Missed |
| An ordinary taker's p50, ms | | 21; 24; 26 | 23; 22; 23 | |
| An ordinary taker's p99, ms | 25 | **161**; 79; 80 | 68; 66; 71 | Missed |
| Moves a trade | 0.05 | 0.619; 0.618; 0.617 | 0.616; 0.616; 0.616 | Missed |
| A quote's change, p99, ms | | **975**; 69; 76 | 49; 51; 60 | |
| Longest pause, ms | | 109; 63; 83 | 56; 126; 84 | |
| Posted bytes a trade | 195 | 265; 265; 265 | 265; 265; 264 | Needs real proofs |
| Receipt to final, p99, s | 70 | 17; 18; 18 | 18; 18; 18 | Needs real proofs |
| Cores that the host took | | 0.1; 2.1; 3.6 | 1.2; 0.2; 2.0 | |

The wait for a receipt counts from when a trade was due. An ordinary taker's wait counts from when it asked, and leaves out busy seconds.
Quotes changed about 50,900 times a second. All 400,000 traders' balances were exact in every run. Of about 155,000 moves in a run, 77,000 were splits and 67,000 were renewals.

The later commit had the lower p99s, but these runs do not show that it is faster. There were only three of each, and the host took more from two of the earlier commit's.

## CPU time for a trade

| Process | µs a trade | Peak MB of one process |
|---|---|---|
| The load tool, with the traders' wallets | 1,385 to 1,440 | 4,099 |
| The sequencers' leader | 551 to 586 | 1,437 |
| Its two followers together | 510 to 531 | 1,244 |
| The exchange's leader | 346 to 359 | 448 |
| Its two followers together | 58 to 60 | 192 |
| Two gateways together | 242 to 253 | 195 |
| Three ledger replicas together | 126 to 139 | 1,385 |
| The builder | 119 to 126 | 1,012 |
| The prover, with the stand-in | 20 to 22 | 266 |
| **All** | **3,382 to 3,486**, or 16.9 to 17.5 cores | |

## The wait, by stage

These are the leaders' histograms of [each stage](../docs/spec/metrics.md#stages), in ms. A percentile is the upper end of its bucket.
They count everything that passes a stage, and not only takers' orders, so the rows do not add up to one trade's wait.

| Node | Stage | Mean | p50 | p99 |
|---|---|---|---|---|
| Exchange | `line` | 0.86 to 2.52 | 0.5 to 0.6 | 5.7 to 6.7, and once **90.5** |
| Exchange | `first_check` | 1.15 to 1.30 | 1.0 to 1.2 | 4.8 to 6.7 |
| Exchange | `inbox` | 0.20 to 0.33 | 0.12 | 1.7 to 2.8 |
| Exchange | `leader`, which includes the rows below | 12.4 to 15.1 | 13.5 to 16.0 | 22.6 to 45.3 |
| Sequencer | `round` | 1.58 to 1.61 | 1.7 | 4.0 |
| Sequencer | `second_check` | 2.87 to 3.21 | 2.8 to 3.4 | 8.0 to 16.0 |
| Sequencer | `inbox`, with only 4,000 to 5,200 samples | 0.41 to 1.11 | 0.12 | 3.4 to 19.0 |
| Sequencer | `log` | 4.07 to 5.45 | 4.0 to 5.7 | 9.5 to 22.6 |
| Sequencer | `signing` | 1.18 to 1.31 | 1.2 | 4.0 to 5.7 |

The wait for the sequencers is the largest measured stage, and `log` is the largest part of it.

No stage explains the slowest 1% in the five better runs, and single trades were not traced. In the worst run, the exchange's `line` had a p99 of 90.5 ms,
and the sequencers' `second_check`, `inbox` and `log` had their highest p99s. The host took only 0.1 cores on average in that run. It was the machine's first, and its cause is not known.

## The least time

A taker's receipt needs at least three round trips: to the exchange, from there to the sequencers' leader, and from there to a follower. It also needs one sync, if the leader and the follower sync at once.
After each run, a script timed 300 of each on the idle machine. Overwriting 4 KiB in the temporary folder and calling `fdatasync` took 0.12 to 0.19 ms at the median.
A round trip of one byte over loopback TCP, within one thread, took 0.012 to 0.019 ms.

| | Measured | The least that this hardware could need |
|---|---|---|
| An ordinary taker's p50 | 21 to 26 ms | 0.16 to 0.25 ms, for three round trips and one sync |
| An ordinary taker's p99 | 66 to 161 ms | The same, if nothing queued |

This bound is loose. It leaves out signatures, hashes and the waking of threads, whose least cost was not measured. Whether the virtual disk's sync reaches a physical disk was not checked.

## What was busy, and what waited

The machine had 12.9 to 14.6 cores idle on average, counting the time that they waited for the disk. These are the seconds, over the run's 50, that the leaders' main threads ran or waited for a core. Threads of one name are summed.

| Leader | Threads | Running, s | Waiting for a core, s |
|---|---|---|---|
| Exchange | `node` | 33.3 to 35.3 | 17.1 to 25.0 |
| Exchange | `worker` | 21.9 to 23.2 | 14.4 to 23.5 |
| Exchange | `matcher` | 21.0 to 23.1 | 1.5 to 3.1 |
| Exchange | `log` | 8.2 to 8.7 | 3.5 to 6.2 |
| Sequencer | `worker` | 54.1 to 57.3 | 19.5 to 28.4 |
| Sequencer | `node` | 32.5 to 35.0 | 20.1 to 24.0 |
| Sequencer | `consensus` | 26.5 to 27.8 | 8.3 to 12.4 |
| Sequencer | `core` | 9.5 to 10.5 | 1.8 to 2.7 |
| Sequencer | `log-writer` | 4.7 to 4.9 | 3.2 to 4.2 |

The matcher ran for under half of the time, and the sequencer's core for about a fifth. The `node` and `worker` threads waited for a core for a third as long as they ran or more, although cores were idle on average.
These averages do not show whether the machine was full for short moments.

## What was not measured

- No other load or rate was run, so these runs do not give the capacity.
- There were no real proofs, so the runs say nothing of proving or settlement.
- No run had separate machines, network delay or faults. The targets are for machines of 8 cores.
- No run was longer than 50 s, and the chain was new. Moves a trade may differ once the traders are no longer new.
- The time in the wallets and gateways was not split into stages, and the time spent sending or on disk was not measured apart.
