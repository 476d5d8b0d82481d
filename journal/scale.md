# Reaching 5,000 and 10,000 trades a second

The machines and the current figures are in `docs/performance.md`. Every figure here is from one run.

## The first run

150 s at 5,000 trades a second, from 400,000 traders and 200 million nullifiers, settled every trade. The median
receipt took 9 ms, but the p99 was 277 ms. Waits of 350 ms came in each second at three times the rate, and waits of
about 100 ms came every 20 s or so.

**We guessed that the sequencer was the limit, and it was the load generator.** Offered 20,000 a second, the run gave
about 9,000 receipts a second while the leader had five cores idle, a gateway five and the generator three. The
generator held both traders' purses while it sealed the maker's leg, so the busiest traders' locks set the rate. It now
seals after letting go.

**The 20 s matched snapshots**, which all three replicas took at the same point of the log, so no majority had a quiet
disk. We made them four times rarer, gave each replica its own interval, and kept freed memory in the sequencer.

The three changes went in together, so we cannot say what each gave.

| | Before, 150 s | After, 30 minutes |
|---|---|---|
| Receipt p99 | 277 ms | 101 ms |
| p99 of a second at three times the rate | 344 and 380 ms | 98 ms, the median of 32 |

## What was in the tail

In the 30 minutes, 154 of 1,736 ordinary seconds had a p99 over 50 ms. At 10,000 a second we logged each replica's
snapshots and resident memory beside one load's latency:

| On the leader, at second | Slow seconds |
|---|---|
| Old snapshot deleted, 167.7 | 167, 169, 171, 172, 174 |
| Old snapshot deleted, 199.2 | 199, 201, 202, 204 |
| Old snapshot deleted, 233.8 | 235, 237, 239 |
| 390 MB given back by the allocator, 158.6 | 159 |
| 800 MB given back, 209.3 | 211, 213, 214, 215 |

So writing a snapshot, which is paced, is harmless, and deleting one is not. A snapshot links every unsettled witness,
over a gigabyte, and old log is cut at the same time.

Stalls also recurred every 120 s. The timer that purges settled data from a quiet replica kept firing under load, on
all replicas together. We stopped that.

## The second round

A burst of 50,000 a second then [collapsed the cluster](overload.md). We took on each serial stage at once:
[memory and snapshots](receipt-tail.md), [the leader](sequencer.md), [the builder](builder.md) and
[the wallets](cheap-trades.md). So again we cannot say what each gave. The first round's machines may also have had older
processors; these were all Zen 5.

| | First round | Second |
|---|---|---|
| 5,000 a second: receipt p50, p99, p99.9 | 9.7, 101, 228 ms | 7.6, 18, 42 ms |
| p99 of a second at three times the rate, the median | 98 ms | 23 ms |
| Ordinary seconds with a p99 over 50 ms | 154 of 1,736 | 33 of 1,771 |
| An empty replica catches up; p99 meanwhile | 122 s; 130 ms | 96 s; 25 ms |
| 10,000 a second: p99, and the busiest second | 133 ms; 17,000 | 93 ms; 30,000 |
| Burst admitted | 7% | 56% and 70% |

A first 10,000 run of this series had 48 prover cores and no top-up, and two of its four gateways had 4 cores. Its p99 was 91 ms.
Proofs took 5.6 CPU-seconds, so about 31 cores were proving. It refused 509 trades in its tenth second, because the
provers had just been restarted and admission [did not trust them yet](admission.md), and 101 in a stall.
