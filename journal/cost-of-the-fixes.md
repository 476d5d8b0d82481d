# What the fixes cost

The round of fixes after beddc04 tuned nothing. These runs compare ae931fc, which has most of those fixes, with beddc04. They took turns, three times each, on a 32-core AMD EPYC that ran nothing else.
Each cell has the three runs, best first. No trade was refused or lost in any.

```sh
SEED=5 benches/one-machine.sh receipts 2000 20000 20 --proof-cost 0s --block-time 2s --provers 2 --prover-slots 12
SEED=5 benches/one-machine.sh receipts 25000 20000 2 --proof-cost 0s --block-time 3s --provers 2 --prover-slots 14
```

| | beddc04 | ae931fc |
|---|---|---|
| **2,000 trades a second for 20 s** | | |
| Receipt p50, ms | 5.3, 5.3, 5.4 | 5.7, 7.4, 8.2 |
| Receipt p99, ms | 12, 15, 35 | 15, 21, 28 |
| Receipt to final p99, s | 33, 35, 41 | 33, 34, 36 |
| CPU-seconds of sequencers and their builders | 100, 102, 105 | 93, 95, 103 |
| Trades a CPU-second | 74, 71, 62 | 70, 69, 67 |
| **25,000 a second for 2 s** | | |
| Receipt p50, ms | 70, 71, 151 | 71, 73, 110 |
| Receipt p99, ms | 347, 418, 510 | 282, 444, 599 |
| CPU-seconds of sequencers and their builders | 30, 31, 31 | 31, 32, 33 |

The median wait at 2,000 a second is 0.3 to 3 ms longer. The two slower runs also waited longest for their host's cores, but a run of beddc04 that waited nearly as long was not slowed. All else is within the spread.

The leader now checks every signature itself. That only differs above 18,000 trades a second, and two seconds on one machine are too few to show it. The run at 50,000 on many machines was not repeated.

## Through an exchange

These compare db4116f, at which an exchange checks every new order on arrival, in the same way. No trade was refused or lost.

```sh
SEED=5 benches/one-machine.sh exchange 1000 5000 20 --proof-cost 0s --block-time 2s --provers 2 --prover-slots 10
```

| 1,000 fills a second for 20 s | beddc04 | db4116f |
|---|---|---|
| Receipt p50, ms | 12.0, 12.3, 14.2 | 12.2, 12.6, 13.5 |
| Receipt p99, ms | 31, 31, 118 | 23, 23, 26 |
| Requote p50, ms | 3.9, 4.0, 4.6 | 6.7, 7.0, 7.4 |
| CPU-seconds of the exchange | 81, 83, 84 | 89, 92, 92 |
| CPU-seconds of sequencers and their builders | 73, 73, 75 | 93, 94, 96 |
| CPU-seconds of gateways | 17, 17, 18 | 26, 26, 27 |

A requote takes 3 ms longer. Gateways use half as much CPU again and sequencers a quarter more, probably for the look-ups of new orders' notes. The makers signed 19,000 quotes where they had signed 31,000, which was not traced.

## Release 0.4.0

These compare f6734772 with beddc04 in the same way. All 44,083 trades became final in every run, and none was refused.

```sh
SEED=5 benches/one-machine.sh receipts 2000 20000 20 --proof-cost 0s --block-time 2s --provers 2 --prover-slots 12
```

| 2,000 trades a second for 20 s | beddc04 | f6734772 |
|---|---|---|
| Receipt p50, ms | 5.4, 6.6, 7.5 | 5.6, 6.3, 6.4 |
| Receipt p99, ms | 13, 20, 75 | 14, 18, 19 |
| Receipt to final p99, s | 34, 37, 45 | 34, 35, 36 |
| CPU-seconds of sequencers and their builders | 98, 103, 104 | 101, 102, 104 |
| CPU-seconds of gateways | 27, 27, 28 | 25, 25, 25 |
| CPU-seconds of the exchange | 5, 6, 6 | 7, 7, 7 |
| CPU-seconds of the ledger | 13, 15, 22 | 17, 17, 18 |
| CPU-seconds of provers | 460, 504, 680 | 475, 490, 502 |
| Trades a CPU-second | 72, 68, 53 | 70, 69, 67 |
| Gas a trade | 6,738, 6,741, 7,091 | 6,739, 6,757, 6,823 |

Gateways use about 2 CPU-seconds less and the exchange about 1 more, of some 640 for all nodes. Neither was traced. All else in the table is within the spread.

That spread is wide. The two slower runs of beddc04 waited 25 and 28 s for their host's cores, and those of f6734772 12 s each, so the release's better worst figures are no evidence of a gain. In the quiet run of each, which waited under 2 s, the median receipt took 5.4 ms at beddc04 and 5.6 ms at f6734772.

The runs at 25,000 a second and through an exchange were not repeated.
