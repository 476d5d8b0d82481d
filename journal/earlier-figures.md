# Figures of releases 0.2.0 and 0.3.0

These stood in the manual until 0.4.0. They describe code that has since been replaced, and "target" means the aim of their day.

## Many machines

Virtual machines with 2 to 8 AMD EPYC cores (Zen 5) and 4 GiB a core, at least 2 ms apart, whose traffic goes through
tunnels that use their own cores. There were three sequencers of 8 cores and three ledger replicas of 4, with TLS, fsync,
the default ledger and proofs of 30 CPU-seconds. Each column is one run. All ran on one chain, which grew from 200 to 254
million nullifiers, and `veil audit --follow` accepted its 26.9 million actions.

| | 5,000 trades/s | 10,000 trades/s | Target |
|---|---|---|---|
| `veil load` | `--rate 5000 --traders 400000 --seconds 2220`; its first 30 minutes | Two of `--rate 5000 --traders 200000 --seconds 620`, with one `--seed` and `--start-at`. So 40 makers, and busy seconds of 30,000 | |
| Cores: provers, gateways, load | 84 (12 shared with the ledger), 8, 8 | 170, 24, 16; provers and a gateway joined while the cluster ran | At most 112 provers at 5,000 |
| Trades receipted, all final in time | 9,294,115 | 6,413,283 | |
| Refused | None | **0.17%**, nearly all in 3 of the 11 busy seconds | 0.1% within capacity |
| Receipts a second | 5,163 | 10,344 | |
| Wait for a receipt: p50 | 7.6 ms | 11 ms | |
| p99, with a refusal as an infinite wait | 18 ms | 91 and 93 ms | 25 ms at 5,000; 100 ms always |
| p99.9 | 42 ms | Refused; 147 ms among receipts | 100 ms at 5,000 |
| Receipt to final, p99 and slowest | 88 s, 106 s | 80 s, 82 s | 120 s |
| Batches being proven at once | 76 to 85, out of order | 154 to 167 | Over 70 |
| Posted bytes an action; gas a trade | 524; 17,641 | 522; 17,576 | 550 |
| Splits and merges a trade | 0.011 | 0.012 | 0.15 |
| Traders recovered exactly | 400,000 of 400,000 | 400,000 of 400,000 | |

In the first column, the last three rows cover all 37 minutes. A sequencer used 13 GB of memory and 9 GB of disk after the
first run, and 17 GB and 11 GB at the end.

![Rate, latency and lag at 5,000 trades a second](5000.png)
![Rate, latency and lag at 10,000 trades a second](10000.png)

The plots come from `scripts/plot-series.gp`. Those of several loads add up their trades, and show the worst of their waits.

At 10,000 a second, the p99 comes from the busy seconds, which were at the limit of release 0.2.0's receipt path. Each
of the leader's snapshots also [stalls receipts once](receipt-tail.md), for 50 to 230 ms.

### Faults at 5,000 trades a second

These took the last seven minutes of the first run. No trade was refused or late.

| Fault | Result | Target |
|---|---|---|
| The leader is killed | Receipts pause for 667 ms | 1 s |
| It restarts | Caught up in 27 s; receipt p99 28 ms meanwhile | 60 s; 100 ms |
| It restarts with an empty disk | Caught up in 96 s; receipt p99 25 ms meanwhile | 5 min; 100 ms |
| 20 of 84 prover cores are down for 2 minutes, and 3 blocks are reorganized, during 400,000 deposits | The slowest receipt is final in 119 s | 600 s |

### The receipt path

Three sequencers, three gateways, five load generators, one ledger replica and five provers, each on 8 cores, from 200
million nullifiers with `--proof-cost 0s`. The five loads share one `--start-at`, so there are 100 makers. Each column
is one run, and a range covers the five loads. Every receipt was final in time, and every trader was recovered exactly.

| | 5,000/s for 38 s | 50,000/s for 30 s | 90,000/s for 10 s |
|---|---|---|---|
| Each `veil load` | `--rate 1000 --traders 5000` | `--rate 400 --burst 10000 --traders 8000` | `--rate 400 --burst 18000 --traders 8000` |
| Admitted | All | All | **88 to 90%** |
| Receipt p50 | 8.2 to 9.3 ms | 32 to 47 ms | 56 to 63 ms |
| p99 of the receipts | **17 to 22 ms** | **56 to 60 ms; 112 in one load that sent late** | **238 to 350 ms** |
| p99.9 | **44 to 46 ms** | 86 to 167 ms | 272 to 419 ms |
| Target | p99 12 ms, p99.9 25 ms | p99 50 ms | All admitted, p99 100 ms |
| Slowest receipt to final | 74 s | 228 s | 163 s |
| Cores in use on the leader; on a gateway | | 6.3; not measured | 6.3; 4.5 |

**All three miss their targets.** The path carried about 80,000 trades a second. The build measured did not yet limit what a gateway
sends by what its link has lately cleared, which may slow the start of a burst. In the last column, the slowest receipts
came in the burst's first two seconds, and the p99 of its best seconds was about 70 ms. Refusals took 215 to 338 ms at
p99. [The journal](core.md) has the roofline.

## One machine

An otherwise idle virtual machine with 32 vCPUs (AMD EPYC, Zen 3, AVX2) and 125 GiB. Clusters have three ledger
replicas, three sequencers and two gateways, with TLS, fsync and real proofs, and every run's receipts and recovered
balances are checked. A range is the best and worst of three runs; a single figure is one run. `one-machine.sh` is in
`benches/`. [The journal](speed-on-one-machine.md) compares these figures with the first version's.

### Receipts as the nullifier set grows

`SEED=N one-machine.sh receipts 2000 50000 45 --proof-cost 0s --block-time 3s --provers 2 --prover-slots 7`, and the same
with `--aged 200000000`, alternately. Fourteen prover slots leave idle cores for the receipt path.

| Seed | p50: none, 200 million | Ratio | p99: none, 200 million | Ratio |
|---|---|---|---|---|
| 1 | 4.73, 4.82 ms | 1.02 | 14.4, 17.8 ms | **1.24** |
| 2 | 4.29, 4.70 ms | 1.10 | 12.9, 14.7 ms | 1.15 |
| 3 | 4.58, 4.72 ms | 1.03 | 14.8, 14.9 ms | 1.01 |

The target is 1.2. The ratio of the medians is 1.03 for both figures, but one pair of three missed it at p99.

### Trades for each core

With `--proof-cost 0s`. CPU time is that of all the nodes, from the first trade on, and leaves out the wallets.

| Run | Nullifiers | Trades a CPU-second | Provers alone | Receipt p50, p99 |
|---|---|---|---|---|
| Small: `one-machine.sh traffic 2500 20000 20 --block-time 3s` | none | 154 to 162 | 238 to 257 | 4.5 to 4.7 ms, 13 to 14 ms |
| The `receipts` runs above | none | 151 to 165 | 246 to 273 | Above |
| The same | 200 million | **110** to 135 | 158 to 206 | Above |
| Large: `one-machine.sh traffic 3000 400000 330 --block-time 6s --aged 200000000` | 200 million | **126** | 163 | 8 ms, 40 ms |

The aim is 134. **At 200 million nullifiers the large run misses it by 6%**, and only one short run of three meets it.
The trees are deeper, and proofs slow each other down on a full machine. There the receipt path competes with the
provers too, so give it machines of its own.

### Bytes and gas

[The journal](builder-role.md#settlement-in-release-030) has them, under load and on a quiet network.

### Other mixes

`one-machine.sh wide RATE TRADERS SECONDS --proof-cost 0s --block-time 2s`. Every trader holds 50 assets, and any two
swap any two, in amounts far below their holdings. Every trade became final.

| Rate, traders, seconds | Splits and merges a trade | Receipt p50, p99 | Posted bytes an action |
|---|---|---|---|
| `1000 2000 20` | 0.0001 | 3.4 ms, 8.6 ms | **655** |
| `1000 2 15`: all between two keys | 0.047 | 3.7 ms, 8.9 ms | **639** |

Both post more than 550 bytes. At this rate, 2-second blocks seal batches about half full. With the default blocks,
`wide 1000 2000 30` posted 496 bytes an action, on a Zen 4 machine of the same size.

### One wallet

`one-machine.sh wallet RATE LOTS SECONDS --proof-cost 0s --block-time 2s`. One key is in every trade, and has funds
for only LOTS trades, so it must spend its proceeds. `veil load` holds a trade until those proceeds have a receipt.

| Offered | Lots | Receipted | Receipts a second | Receipt p50, p99 |
|---|---|---|---|---|
| 2,000/s for 30 s | 32 | All | 2,000 | 4.5 ms, 15 ms |
| 5,000/s for 5 s | 1,000 | All | 4,994 to 4,997 | 5 to 6 ms, 15 to 17 ms |
| 10,000/s for 5 s | 1,000 | **90%** | 9,048 | 8 ms, 22 ms |
| 20,000/s for 3 s | 1,000 | **67%** | 18,019, for 2.2 s | 16 ms, 207 ms |

The target of 2,000 is met. The last two runs had `--provers 2 --prover-slots 7`, and each refused all but 40,000 to
45,000 trades. A repeat on the Zen 4 machine showed why: short blocks allow the provers only a short backlog. With the
default blocks it receipted all 50,000 trades, at 9,988 a second and a p99 of 116 ms. With one lot, a key makes one trade for each round trip.

### Catching up

These are the bytes that one command's sockets received, by `strace`, on a chain of 63,264 trades and 50,000 traders' deposits in 51 batches.
Each is one run. `benches/catching-up.sh` times the same commands on any cluster.

| Command | Through the operator | From two replicas | From one replica |
|---|---|---|---|
| `restore`, a trader with 2 events | 20 KB | 10.8 MB | 26.1 MB |
| `restore`, a trader with 13 events in 11 batches | 29 KB | 38.0 MB | 26.1 MB |
| `exit` from an up-to-date wallet | | 25 KB | |

That chain fills only a fifth of one [window](../docs/spec/catching-up.md#from-the-ledger-alone), and the second trader counts as busy in it. The 9 bytes a leg
of a search from two replicas are calculated for full windows, and have not been measured on a long chain.

### Other commands

Timed by the two `traffic` runs above.

| | Small: 52,000 actions, 20,000 traders | Large: 1,044,000 actions, 400,000 traders, 200 million nullifiers |
|---|---|---|
| `cluster up`, new | 0.5 to 0.6 s | 45 s, 11 GB |
| `cluster down` | 1.1 s | 1.3 s |
| `cluster up`, again | 2.9 to 3.7 s | 24 s |
| Deposits for every trader, until usable | 4 blocks | 13 blocks |
| `wallet restore` on one core, a quiet trader | 0.19 to 0.24 s, 107 MB | 1.2 s, 0.67 CPU-s, 107 MB |
| The same for a maker | 0.19 to 0.27 s, 109 MB | 1.6 s, 1.4 CPU-s, 115 MB |
| `wallet balance`, that maker | 0.14 to 0.18 s | 0.14 s |
| `wallet history`, that maker | 0.6 to 0.8 s | 1.4 s |
| Recovering every trader, on all cores | 0.4 s | 6.0 s |
| `ledger export` | 0.2 s | 3.3 s, 175 MB |
| `audit` | 1.7 to 1.9 s, 0.5 GB | 43 s, 11 GB |

The large restore reads 2.1 million legs and every deposit over loopback TLS. By the clock, unlocking included, that is
1.7 million legs a second for the quiet trader and 1.3 million for the maker, against a target of 1 million. Its peak
memory is within 6 MB of that on a chain a twentieth as long.

## The ledger under the first rules

The example that measured this was last in 57400c7.

`cargo run --release -p veil-ledger --example throughput` runs three replicas in one process. On a 32-vCPU AMD EPYC
(Zen 3), with a proof for each batch as the first rules had it, 139 MB of posts were replicated in 2.9 s, and a full block
held up reads for 0.7 s.

With `-- 400000 110 8`, on all 32 cores at a load average of 60 to 100, a faucet and a deposit from each
of 400,000 traders were final in 110 s.

## Bytes to catch up in release 0.3.0

These are the bytes that one command received under release 0.3.0, on a chain of 63,264 trades and 50,000 traders' deposits. Each is one run.
`benches/catching-up.sh` measures the same on any cluster.

| Command | Through the operator | From two replicas | From one replica |
|---|---|---|---|
| `restore`, a trader with 2 events | 20 KB | 10.8 MB | 26.1 MB |
| `restore`, a trader with 13 events in 11 batches | 29 KB | 38.0 MB | 26.1 MB |
| `exit` from an up-to-date wallet | | 25 KB | |
