# Keeping candles

A language model designed, built and measured this. Nobody else has reviewed what candles reveal.

## The problem

Release 0.6.0 showed only a market's present bid and ask. In a trial, freqtrade refused to start without `fetchOHLCV`, and it traded once a launcher sampled the midpoint for it.
Those candles died with the process, so a strategy that needs 200 hourly candles would have waited eight days after each restart. The cluster had to keep them, through failovers, without slowing a trade.

## Where to keep them

Only the last option was built. The others' figures are calculated, for 1,500 busy markets.

| Option | Why not |
|---|---|
| In each daemon | A new wallet has none |
| In the sequencers' log | It gives replication for free. But their leader is the system's bottleneck, and a year of minutes is 69 GB in every snapshot |
| On the ledger | Its replicas know a wallet's account, so a question would tie that to a market |
| At gateways, as onlookers | Each would be one more stream of every price change from the exchange's leader. Gateways come and go, so they would need copying too |
| Each member, from its own book | This was the first guess, and it is wrong. A quote's price is stated only to the leader, so a standby's book has a false midpoint |
| **The leader samples, and members copy** | |

The sampler is one more reader of the bulletin. So the matcher did not change at all, and a candle cannot hold anything that an onlooker did not get.

## How members agree

The first design gave each member a cursor into each other's minutes. It fails when a member fills an old gap from a third one after a cursor has passed it, as happens when an operator replaces the machines in turn.
It also never notices damage. So candles carry the times of their first and last samples, which makes joining them commutative and idempotent, and members compare digests. No cursor is stored, and an empty, old or damaged folder is one case.

Three details came from thinking through wrong answers:

- The midpoint of USDC/ETH is not the inverse of ETH/USDC's, and their highs need not fall together. So each candle has both.
- A new leader's book lacks its quotes for a moment, which would put a false spike at every failover. So the first four seconds of a term are a gap.
- A standby is up to a second behind, and a bot asks for a candle just as it closes. So a standby fetches that market's latest samples from the leader before it answers.

Prices are `f64` and not exact fractions, because a midpoint of two 64-bit fractions needs 256 bits. Rounding to 14 digits gives back any midpoint that has no more.

## Measurements

All are from a build at opt-level 1, on four cores that other clusters shared, so they are rough. [candles-cost.patch](candles-cost.patch) adds the program for the first table, which plays an hour of 1,500 markets that each change at every sample. It leaves out TLS and the merging of what others send.

| Work in that hour | Three runs | Of one core |
|---|---|---|
| Sampling, with the making of the prices | 14.4, 14.9, 14.5 s | 0.41% |
| Saving | 5.2, 5.3, 5.2 s | 0.15% |
| Encoding for two standbys | 0.91, 0.95, 0.92 s | 0.03% |

That is 270 ns a sample, against a floor of perhaps 20 ns for an array that is indexed by market. The target was 2% of a busy exchange's time, which is more than a core, so it was left there.

For the second table, a script wrote 13 periods of one market into one member's folder. The other two had every period's folder 10.6 s after all three started. Each row has 30 calls through a daemon.

| Page | Reading it, in three runs | Through the daemon: median, worst |
|---|---|---|
| 1,000 of a minute | 0.7 to 0.9 ms | 21, 44 ms |
| 1,000 of 30 minutes | 7.6 to 10.4 ms | 50, 88 ms |
| 1,000 of an hour | 0.7 to 0.9 ms | 19, 38 ms |
| All of 12 hours | 4.3 to 5.1 ms | 21, 36 ms |
| All of a day | 0.3 ms | 8, 28 ms |

The files were in the page cache. Pages of 30 minutes are slowest, as they are joined from 30,000 minutes. A tier of 15 minutes would cure that, if it ever matters.

## A second check

Another model checked those figures with an optimized build. [candles-check.patch](candles-check.patch) adds its script, which writes 13 periods into each of three members' folders.
It ran once, on four cores that one other small cluster shared. Each of the twelve intervals had 30 calls through a daemon, and the times include Python's reading of the JSON.

| Page | Median | Worst |
|---|---|---|
| 1,000 of a minute | 17 ms | 33 ms |
| 1,000 of 30 minutes, the slowest | 33 ms | 82 ms |
| The other nine intervals below a day | 18 to 24 ms | 80 ms |
| All 413 days | 11 ms | 13 ms |

Of 17 odd questions, 16 got a clear error or a page within 15 ms. The other was `until=9999-12-31`, which was told to write a date, and which now works. The command gave all 594,025 minutes in 9.8 s.

The share of CPU time comes from one run of `benches/targets` with `many-markets`, on separate machines, at 175,000 changes a second in 1,500 markets. The lead changed once.

| Member | The threads `candles` | All threads | Share |
|---|---|---|---|
| The first leader | 0.59 s | 55.4 s | 1.1% |
| The second leader | 0.43 s | 70.5 s | 0.6% |
| The standby | 0.26 s | 8.4 s | 3.1% |
| The exchange | 1.28 s | 134.3 s | 1.0% |

These are differences of `veil_threads_running_seconds`, which loses the threads that saved and have ended. By the first table, those add about 0.1 s a minute to each member, or 0.2 points to the exchange's share.
So a busy exchange meets the target of 2%, and a standby by itself does not, as it has little else to do.

The script does count those threads, but its own load was overloaded by builds on the same cores, and nearly every taker was refused. Candles then took 0.20 to 0.24 s of each member's minute, which was 1.8% of the leader's time and 4.5% of a standby's.
