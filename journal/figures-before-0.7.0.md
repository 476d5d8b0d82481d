# Figures of releases 0.4.0 to 0.6.0

These runs stood in the manual until 0.7.0, and each names its commit. Those of direct swaps are from before the last fixes of 0.4.0, which [had a cost](cost-of-the-fixes.md).
[Where the time goes](where-time-goes.md) has the later runs, and [Performance](../docs/performance.md) the current figures.

## Trading through exchanges

Each run here was made once, on virtual machines of 8 cores and 32 GiB that were 2 to 3 ms apart. Their hosts were shared, and at times took four of a machine's cores. Their network uses cores too.
[The journal](order-path-at-scale.md) has every run, and some were much worse.

### Twenty minutes

This run of 4d540862 began with 200 million nullifiers, the default ledger and proofs of 30 CPU-seconds. It had 704 cores with AVX2, of which 424 proved and 96 ran twelve loads.
There were three sequencers, six exchanges, four gateways, three builders and three ledger replicas. One exchange had three members, and the others one.

```sh
veil load --cluster cluster --out run --through exchange --rate 7000 --traders 400000 --seconds 1350 --burst 20000 --burst-at 150 --burst-seconds 1200 --seed 3 --share 1/12
```

The loads also had one `--start-at`. For 150 s they sent the [reference traffic](../docs/load.md) at 7,000 trades a second. None was refused, and the p50 and p99 were 36 and 300 ms. They then offered 20,000 a second for 20 minutes, with no busy seconds.

| | Result |
|---|---|
| Fills a second | 17,500 on average. The rate began at 20,000, and fell to 16,000 |
| Three loads, with 38% of the traffic | **They fell up to 16 minutes behind,** and were stopped before their balances were checked |
| The other nine, before any failure | 0.08% were refused. The p50 was 56 ms, and the p99 510 |
| Their receipts | None was lost or late. The slowest was final in 122 s |
| Their balances | Exact for all but 2 of 820,737 wallets. One fill [was not the trade that the tool had planned](bugs/load_steers_to_another_maker.md) |
| `veil audit` | It accepted the 25.9 million actions that were final when it began, and found no late batch. That took 8.5 minutes |

The last 200 s had these failures. The counts are from the nine loads.

| Failure | Result |
|---|---|
| One exchange's leader is killed | 13 were refused in the next 30 s, whose p99 was 8 s |
| The sequencers' leader is killed | Receipts paused for 0.8 s, and 3% were refused in the next 30 s |
| A quarter of the provers stop for 2 minutes, 3 blocks are reorganized, and a sequencer is wiped | 0.6% were refused. The sequencer was ready in 167 s |

### Shorter runs

These had a new chain, and real proofs with no top-up.

| Run | Commit | Result |
|---|---|---|
| 24,000 trades a second for 50 s, on four exchanges and machines with AVX-512 | ea945730, an earlier form of 4d540862 | One of its ten loads had none refused, a p50 of 25 to 48 ms and a p99 of 96 to 275 in each five seconds. The sequencers' leader used 5 cores |
| `--through book` for 40 s, with 1,500 markets on one exchange of three members | The same | 200,000 changes and 2,050 fills a second. Requotes had a p50 of 5 to 7 ms, and cancels of 22 to 25. All 40,000 balances were exact |
| 5,000 trades a second on one exchange of three members, later in three sites that were 12 to 24 ms apart, with AVX-512 | 4d540862 | None of 1.96 million trades was refused, though both leaders were killed and each site was cut off in turn. The longest wait was 4.5 s. One fill was not as planned, and no balance was checked. [The entry](order-path-at-scale.md) has the other figures |

## Direct swaps

These runs send the [reference traffic](../docs/load.md) to a chain of 200 million nullifiers or more, with the default ledger and proofs of 30 CPU-seconds.
About once a minute, that traffic has a *busy second* at three times its rate. Every receipt and every trader's balances were checked against the ledger.
None was lost or late, or refused in the seconds counted.

Each node had a virtual machine of 8 Zen 5 cores and 32 GiB, 2 to 3 ms from the others. There were three sequencers and three ledger replicas. Sequencers and gateways
were given the quickest machines, except at 30,000. Each column is one run. Above 18,000, followers checked the signatures, which the leader now does.

| Trades offered a second | 5,000 | 30,000 | 50,000 |
|---|---|---|---|
| Seconds; traders | 265; 400,000 | 600; 1 million | 600; 2 million |
| Builders; gateways; prover cores | 4; 6; 128 | 3; 6; 536 | 4; 6; 848 |
| Wait for a receipt: p50, p99 | 9, 17 ms | 19, 83 ms | 19, **122** ms |
| Receipt to final, p99 | 91 s | 109 s | **175 s, and growing** |
| Bytes an action; gas a trade | 188; 6,126 | 187; 6,063 | 187; 6,073 |
| Commit | Just before 6fc3a2e | afedcc2, with endorsements | Just before 6fc3a2e |

```sh
veil cluster init --hosts hosts.txt --out cluster --aged 200000000
veil load --cluster cluster --out run --rate 4167 --traders 166667 --seconds 840 --seed 83 --start-at TIME
```

Twelve such loads made the 50,000, so their busy seconds fell together. With the followers 20 ms from the leader, the first run's waits were 31 and 39 ms.

**The highest rate at which finality stayed flat is 30,000,** at afedcc2, where it took 95 s until failures began. At 50,000 the builders were full, and its median grew from 95 to 166 s.
[The journal](fifty-thousand.md) has the causes.

### Failures

The run at 50,000 went on for 240 s with these failures. None of its 43.4 million trades was refused or waited over 290 ms, and the slowest was final in 188 s. `veil audit` accepted the whole chain.

| Failure | Result |
|---|---|
| The leader is killed and restarted | Receipts paused for 100 ms. It was ready in 15 s |
| A builder is wiped | Ready in 110 s |
| A follower is wiped | It filled its small disk, and came back only after the load |
| A ledger replica restarts | Ready in 45 s |
| A quarter of the provers stop for 2 minutes, and 3 blocks are reorganized | None was late |

### Each stage

These are the cores that each node used, with its machine's networking. The provers' cores and the limits are estimates.

| Stage | At 5,000 | At 50,000 | Its limit, in trades a second |
|---|---|---|---|
| Gateway, one of six | 0.7 | 2.6 | Over 150,000, with six |
| Sequencer | 1.3 to 4.1 | 4.9 | About 150,000, for a second |
| Builder | 0.9 | 6.0 | About 50,000, with four |
| Ledger replica | 0.6 | 3.3 | 59,000, by the size of blocks |
| All provers | 75 | 770 | 67 for each core |

## Fills in the sequencers

These runs time three sequencers alone, each on 8 EPYC cores of one machine, with loopback and logs in memory. A driver stands in for four exchanges and their traders. Each fill comes with one immediate order and 0.7 signed replacements,
beside 100,000 resting orders and 10 million nullifiers. Changes of a quote's price never reach the sequencers. Real traders also send moves, cancels and reads, which cost the leader more and are left out here. The other nodes had a stand-in for proofs, so **these runs say nothing of settlement.** Each range is of three runs of 6 s, at 9cb2d8ed.

| Fills offered a second | Carried | p50, ms | p99, ms | The leader's cores | A follower's |
|---|---|---|---|---|---|
| 5,000 | All | 3.0 to 3.2 | 9 to 12 | 3.0 to 3.1 | 1.4 to 1.5 |
| 30,000 | All | 11 to 13 | 24 to 26 | 5.3 to 5.4 | 2.2 |
| 90,000 | 47,000 to 54,000 | | | 7.2 to 7.6 | 3.1 to 3.3 |

```sh
cargo build --release --workspace --bin veil-unproven --example order_log
TMPDIR=/dev/shm FLAGS="--aged 10000000" benches/order-log.sh 100000 6 5000 30000 90000
```

The script pins no process, so give each sequencer its cores with `taskset`. At the highest rate the leader's 8 cores and its one core thread are both over 85% busy. A fill then costs it about three times its floor. [The journal](order-log-speed.md) has each stage's cost.

## The whole order path

These runs had every node, real provers and the load tool on one idle machine of 32 EPYC cores. They offered 5,000 trades a second from 50,000 new traders. Each range is of seconds 10 to 15 of three runs, made alternately.

| CPU for each trade, in µs | 0.4.0 | 6a9984a0 |
|---|---|---|
| The exchange's three members | 871 to 937 | 302 to 328 |
| Two gateways | 300 to 340 | 208 to 209 |
| The sequencers' leader | 400 to 460 | 568 to 608 |
| Two followers | 327 to 391 | 454 to 518 |
| The builder | 54 to 67 | 112 to 118 |
| The traders' wallets, in the load tool | 525 to 549 | 1,013 to 1,021 |

At 6a9984a0, a receipt's p50 was 45 to 70 ms and its p99 122 to 239. In one run the provers then fell behind, and 5,257 trades were refused by second 20. Release 0.4.0 had none refused.

The figures were made with the script below, as it was in release 0.6.0. [`benches/targets`](../docs/performance.md#the-benchmark) replaces it.

```sh
FLAGS="--block-time 6s --provers 2 --prover-slots 6" benches/whole-path.sh --through exchange --rate 5000 --traders 50000 --seconds 21
```

Each new quote needs a move, and so did each new trader before orders were sealed, so these seconds had half a move for each trade. The leader's cost [has since fallen](leader-waits.md#what-each-change-gains) to about 510 µs.

## One daemon

`benches/daemon.py --seconds 8 --warm-up 2 --prover-cores 8 --block-time 3s --proof-cost 0s --builders 1 --provers 2 --prover-slots 12` offers `veil wallet serve` 5,000 immediate
orders a second over HTTP, one in each call. All of them fill. These are three runs of commit 83afe993, with the whole cluster on one 32-core AMD EPYC and one disk. They are short because those cores cannot prove that many fills.

| Figure | Runs | Aim |
|---|---|---|
| Orders a second, with none refused | 4,930; 4,983; 5,009 | 5,000 |
| p50, ms | 29; 26; 25 | |
| p99, ms | 144; 66; 65 | 25 |
| p99 in the first 2 s, while the wallet splits its notes, ms | 345; 410; 365 | |
| The daemon's CPU time for an order, µs | 523; 545; 524 | |
| Its peak memory, MB | 477; 507; 473 | 500, after ten million calls |
| Its next start, s | 0.62; 1.64; 0.71 | 1 |

The bottleneck is the one thread that signs orders and follows notes. Longer runs take more memory, and none has had ten million calls. Reads under this load have been timed only on a shared
machine. [The journal](daemon-speed.md) has those figures, and the times of commands on a wallet with 10,000 open orders.
