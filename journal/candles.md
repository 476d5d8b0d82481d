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

That is 270 ns a sample, against a floor of perhaps 20 ns for an array that is indexed by market. The target was 2% of a busy exchange's time, which is more than a core, so it was left there. It has not been measured on a loaded exchange.

For the second table, a script wrote 13 periods of one market into one member's folder. The other two had every period's folder 10.6 s after all three started. Each row has 30 calls through a daemon.

| Page | Reading it, in three runs | Through the daemon: median, worst |
|---|---|---|
| 1,000 of a minute | 0.7 to 0.9 ms | 21, 44 ms |
| 1,000 of 30 minutes | 7.6 to 10.4 ms | 50, 88 ms |
| 1,000 of an hour | 0.7 to 0.9 ms | 19, 38 ms |
| All of 12 hours | 4.3 to 5.1 ms | 21, 36 ms |
| All of a day | 0.3 ms | 8, 28 ms |

The files were in the page cache. Pages of 30 minutes are slowest, as they are joined from 30,000 minutes. A tier of 15 minutes would cure that, if it ever matters.
