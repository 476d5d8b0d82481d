# Where the time goes at full size

## The question for separate machines

One machine of 32 cores carries about 9,000 trades a second, as the traders' wallets use half of it. So it cannot show which process limits
30,000 a second, or what the slowest 1% wait for at that rate. That takes about 27 machines of 8 cores: one for each node that can be a limit, and twelve for the traders.

## Method

There were 26 virtual machines of 8 AMD EPYC cores, 2 ms apart: three sequencers, two builders, two gateways, one for the ledger and the prover, six exchanges of one member each, and twelve loads.
The chain began with 200 million nullifiers. Proofs were the stand-in and blocks took 4 s, so nothing here is about settlement. The build was for AVX2.

```sh
python3 benches/targets init all-exchanges --rate RATE --seconds 80 --aged 200000000 --hosts hosts.txt --out cluster
```

That offers a third of the rate for 20 s and then all of it for 60 s, from 400,000 traders who are all new. The figures are of those 60 s, and each run was made once.
The machines' hosts were shared and took up to 4.3 of a machine's cores. Their network passes through a tunnel that uses the machine's own cores, about one of the leader's.
Threads' times are the kernel's counts of running and of waiting for a core, and the shares of functions are from six seconds of `perf`.

## Before the speed work, at b3d2c542

**The sequencers' leader runs out of cores near 15,000 trades a second, and 30,000 collapses.**

| | 15,000 offered | 30,000 offered | The limit |
|---|---|---|---|
| Receipts a second | 14,783 | About 11,000 | 95,000, from the leader's cryptography below |
| Refused | 1.3% | About 40%. The loads were stopped a minute after their last trade was due | 0 |
| Wait for a receipt: p50, p90 and p99 | 138, 380 and 1,000 ms | 0.7, 52 and 83 s, of those recorded | 7 ms |
| The taker's own part | 102, 279 and 810 ms | 0.3, 1.2 and 53 s | 7 ms |
| Moves a trade | 0.45 | About 0.5 | |
| Cores that the leader used, and that its host took | 5.1 and 0.5 | 4.0 and 3.2 | |
| Balances | All exact, and no receipt late | Not checked | |

The limit of the wait is three round trips of 2 ms and one sync: wallet to exchange, exchange to leader, and leader to follower.
The limit of the rate is six cores over 63 µs, which is one signed receipt, 1.25 orders checked in full lanes, and 27 µs for the table and the log.

### Where a request waited, at 15,000

| Phase | Mean ms | p50 | p99 | What it waits for |
|---|---|---|---|---|
| Before the taker is asked | | 0 | 490 | The maker's quote to open, which is a pass of its own |
| The exchange's line | 4 to 19 | 0.1 | 108 to 362 | The window, which the leader's pace sets |
| The exchange's check and inbox | 0.7 to 2.5 | | 6 to 19 | A core |
| From the exchange to the leader and back | 88 to 93 | 76 | 256 | The rows below, and the leader's sending |
| The leader's round | 2.3 | 2.0 | 13 | The 2 ms gap between entries |
| The leader's check | 7.8 | 5.7 | 38 | A core |
| The leader's inbox | 24 | 16 | 108 | The core thread |
| The log | 37 | 32 | 128 | A core. A sync took 3 ms |
| Signing | 7.1 | 4.8 | 38 | A core |

The twelve loads differed little. Half of them had a p99 under 0.90 s, eleven under 1.2 s, and the last had 1.3 s. Its host took 3.7 of its cores.
The tail is in time and not in machines: four fifths of the refusals came in one stretch of five seconds.

### What the machines did, at 15,000

| Machines | Cores computing | Cores idle | MB/s sent | MB/s written, and the disk's busy share |
|---|---|---|---|---|
| The sequencers' leader | 5.1 | 1.4 | 85 | 70, and 19% |
| Its followers | 1.8 to 2.0 | 1.5 to 4.6 | 25 | 69, and 16% |
| Exchanges | 1.4 to 1.7 | 2.5 to 4.5 | 11 | |
| Gateways | 0.8 to 1.0 | 6.0 to 6.4 | 5 | |
| Builders | 1.7 to 2.2 | 5.2 to 5.9 | | |
| Loads | 2.0 to 2.8 | 1.4 to 5.0 | 5 | |

| The leader's threads | Seconds running, in 60 | Seconds waiting for a core |
|---|---|---|
| Workers | 168 | 173 |
| Network | 42 | 46 |
| Core | 31 | 15 |
| Clerk | 19 | 10 |
| Consensus | 18 | 33 |
| Keeper | 16 | 20 |
| Log writer | 5 | 6 |

So the leader was busy, and all the others waited for it. Its threads waited for a core as long as they ran, also those that every request passes in turn.
It spent 345 µs, sent 5.7 KB and wrote 4.7 KB for each trade. In its workers, checking orders' signatures took about a quarter of the time, signing an eighth, and unsealing moves an eighth.
It must be given less to do: fewer moves, fewer signatures and fewer bytes.

## The second question

The leader's checks, its second table and the wallets' choice of notes have changed since, and so have failover and overload. Those changes were measured only on four shared cores.
What do they gain on the same 26 machines, and what does a leader's death cost at 5,000 trades a second?

## After the first changes, at 618520db

**The leader's cost fell from 345 to 245 µs a trade, and 30,000 no longer collapses. It carries 26,000, and the leader's cores are still the limit.**
This build was for AVX-512 and the first for AVX2, on other machines of the same pool. So the table does not show how much of the gain is the code's.

| | 15,000 offered | 30,000 offered | The limit |
|---|---|---|---|
| Receipts a second | 14,990 | 26,060, by the exchanges' counts | 95,000 |
| Refused | None | 10% in seven of the twelve loads. The others' records were too large to fetch | 0 |
| Wait for a receipt: p50, p90 and p99 | 57, 196 and 550 ms | 195, 710 and 2,600 ms, of those served | 7 ms |
| The taker's own part | 41, 145 and 420 ms | 161, 570 and 2,300 ms | 7 ms |
| Moves a trade | 0.44 | 0.39 | |
| The leader's cores: used, idle, and taken by its host | 3.7, 3.0 and 0.3 | 5.6, 1.0 and 0.5 | |
| The leader's MB/s sent, and written | 82 and 95 | 150 and 110 | |
| Balances | All exact, and no receipt late | All exact | |

| Phase, in ms: mean and p99 | 15,000 | 30,000 |
|---|---|---|
| From an exchange to the leader and back | 20 to 36, and 54 to 108 | 101 to 105, and 215 to 304, at two exchanges |
| The leader's round | 1.7 and 4 | 2.7 and 16 |
| The leader's check | 2.8 and 10 | 11 and 45 |
| The log | 8.6 and 27 | 36 and 108 |
| Signing | 1.8 and 7 | 7.8 and 32 |

| The leader's threads: seconds running, and waiting for a core | 15,000 | 30,000 |
|---|---|---|
| Workers | 115 and 43 | 205 and 193 |
| Network | 40 and 17 | 48 and 51 |
| Consensus | 24 and 16 | 20 and 39 |
| Core | 19 and 4 | 31 and 16 |
| Keeper and clerk | 9 and 4 | 16 and 33 |

At 15,000 the tail has left the leader. Half of the loads had a p99 under 490 ms, eleven under 720 and the last 1,200.
The three whose hosts took about four cores or more had medians of 69 to 126 ms, and six of the quieter ones 44 to 48. One exchange's line had a p99 of 215 ms, against 1 to 10 at the others.

At 30,000 every load again waits for the leader, and receipts once stopped for a second, for a reason that was not traced. A fifth of the refusals said that too many batches were waiting to be posted.
What stands in the way is in the workers: one Ed25519 signature for each receipt, the orders' signatures, and unsealing and checking 0.4 moves a trade.

### A leader's death at 5,000 a second

This was `failover` for 75 s on a new chain, with one exchange of three members and eight loads. The second kill fell in a busy second. All balances were exact in both runs.

| | First run | Second run |
|---|---|---|
| The sequencers' leader is killed | **13,100 were refused** as overloaded, in the 17 s that followed | None was refused, and receipts paused for under 0.1 s |
| Cores that the host took from the exchange's leader then | 3 to 5.7 of 8, from before the kill | 0.7, as a mean of the run |
| The exchange's leader is killed | None was refused | None was refused, and receipts paused for 0.24 to 0.36 s |
| p50 and p99 in quiet stretches of five seconds | 30 to 64 ms, and 112 to 253 | 24 to 36 ms, and 94 to 167 |

The exchange resumed its term 0.1 s after the first run's kill. Its refusals came in two stretches, and those were the seconds in which its host took most. So the host is the likely cause, but that is not shown.

### On one machine

Three alternate runs of each build, before and after those first changes, played two loads on one idle machine. At 2,500 trades a second, `busy-taker` went from a p99 of 30 s to 96 to 131 ms, and from 1.25 moves a trade to 0.02.
At 5,000, `one-exchange` had a p99 of 91, 108 and 871 ms before, and 162 to 397 after. That rise was not traced.

## The third question

Every run so far lasted a minute, in which all traders are new. What limits the leader once they are not, and does any node's memory grow? That takes the same 26 machines for five minutes.
Three sites, the loss of a site, an overload and 40,000 clients that reconnect have never been run, as one machine has too few cores for them. Each takes half of those machines.

## Five minutes, three sites and an overload, at 9486ce48

**On these machines the limit was no longer a full leader. It was the exchanges' window, which shrinks whenever the log is slow for any reason.**
The machines had AVX-512, and their hosts were busier than before: about a third of them lost 3 to 5.6 of their cores for minutes. The chains were new, and each run was made once.
Some loads finished their funding up to 15 s late, so events are smeared in the sums.

| Load | Result | The sequencers' leader |
|---|---|---|
| 24,000 a second for 300 s, on six exchanges | 20,300 were carried, with a p50 of 145 ms and a p99 of 2.6 s. The best 20 s had all carried, at 75 and 430 ms | It used 4.2 cores, lost 1.6 and had 1.5 idle |
| 5,000 a second on one exchange | **60% were refused for 25 s,** until the leader was paused and another took over. Then none was refused, at a p50 of 50 to 70 ms and a p99 of 210 to 400 | It used 1.1 cores, and lost 4 |
| The same on sites 12, 16 and 24 ms apart, with both leaders in one site | None was refused, at a p50 of 120 to 150 ms and a p99 of 500 to 900 | 2.0 cores |
| The same with the leaders in two sites | **Between 30 and 75% were refused** | 1.1 cores |
| That, and the leader's site is paused | Receipts paused for 1.9 s. A tenth of the later trades waited over 7 s | |
| 36,000 a second on one exchange, for 15 s | About 7,500 were carried. Their p99 was 2 to 7 s, and that of refusals 2 to 4 s | 2.1 cores |
| 1,500 markets | 175,000 changes a second, at a p99 of 1.2 s. The exchange moved its lead to a member that seemed nearer, and fills then stopped for 5.7 s | 1.6 cores |

A paused leader of the sequencers held up receipts for 0.24 s, and a paused leader of the exchange for 0.8 s. The million orders of `crowd` took 220 s to place, and the run was ended before its clients had connected.

The window aims at one round trip and 30 ms. With the leaders in two sites a parcel took 84 ms, of which the commit was 48. So the window fell to about 140 orders, which is 1,700 a second, and the spacing called the rest an overload.

In the long run each sequencer's memory rose to 3.8 GB in 150 s, and then stayed under 4.1. Moves fell to 0.24 a trade, of which 0.11 were deposits' renewals and 0.12 splits.
Eleven snapshots took 138 of the leader's 300 s. Four closures of about 2 s refused 117,000 trades for a backlog of proofs or posts, although the slowest trade was final in about 30 s.

## The fourth question

Orders are now sealed, a new quote or desk takes fewer passes, and the window has slack. Followers can also check and sign for the leader. None of that had run on separate machines.
Is 30,000 carried, does offloading pay, and are the refusals of the last runs gone? It takes the same layouts.

## With sealed orders and the window's slack, at e97e7e6e

**One run carried 30,000 trades a second with one refusal, at a p99 of about 200 ms. The next, whose leader had a slower machine, collapsed.**
Of 30 machines, a short trial gave the quietest to the sequencers and then to the exchanges. The last runs had no such choice, so part of each gain is the machines'.
The chains were new, proofs were the stand-in, and each run was made once. A switch that was not kept turned offloading on and off, and it was off except where this says so.

| Seconds of 30,000 a second | Offloading | p50, p90 and p99, in ms | The leader's cores | Its followers' |
|---|---|---|---|---|
| 50 to 80 | Off | 40, 85 and 203 | 4.7 | 2.6 and 2.3 |
| 80 to 110 | On | 58, 118 and 283 | 3.4 | 4.2 and 2.7 |
| 110 to 140 | Off | 43, 100 and 230 | 4.7 | 2.6 and 2.2 |
| 140 to 170 | On | 51, 104 and 250 | 3.5 | 3.6 and 3.1 |
| 170 to 200 | Off | 40, 81 and 195 | 4.6 | 2.6 and 2.1 |
| 200 to 230 | On | 43, 88 and 203 | 3.5 | 3.7 and 3.1 |

So the leader takes 155 µs a trade, where it took 215. The one refusal was for lack of funds. Nine of the twelve loads finished their checks before the run was ended, and their 4.9 million receipts were final and their balances exact.
They made 0.087 moves a trade. [Offloading was taken out](leader-offloading.md).

A pass from an exchange to the leader and back took 31 ms, against a floor of 5. The taker's own p99 was four to five times its median in every run below, whatever a pass took. So over 1% of takers make about five passes, which was [traced later](slowest-trades.md).
If no trade made more than three, this run would by calculation be near the target.

### The collapse

The second run was to last 20 minutes, on the same machines. Another sequencer led, whose machine had needed a fifth more time than the third one's as a follower. It was full within seconds, at about 5.5 cores.
After 20 s the loads began to give up trades whose takers had found no quote, and after three minutes the worst load was served only a third of its trades. Turning offloading on did not help, as half of the jobs came back late.

The leader then judged 96,000 commands a second, against 73,000 in the good run, and a commit took 237 ms. The one exchange that was read made 1,300 fills a second and turned nothing away as an overload. Two of the same day's changes could each feed this, and neither was tried alone:

- [The window's slack](window.md) lets a queue stand at a leader that is really full.
- The load's makers now open a quote for a single trade whenever their standing quote is being signed again. So a slow log gets more orders and moves for each trade.

Before those changes, a full leader went on carrying 26,000.

### The other loads

| Load | At 9486ce48 | Now |
|---|---|---|
| 5,000 a second on one exchange, for 75 s from a cold start | 60% refused on a busy host | None refused. The p50 was 23 ms and the p99 260. Ordinary stretches of five seconds had 92 to 172, the first had 740, and that of the busy second 710 |
| Its moves a trade | | 0.26, of which 0.19 were splits |
| Three sites | Up to 75% refused, or a p50 of 120 to 150 ms | None refused in two runs. Ordinary stretches had a p50 of 49 to 63 ms and a p99 of 250 to 380. One load of the eight was not fetched |
| The leaders' site is paused | A pause of 1.9 s, and refusals | A pause of 1.1 s, and none refused. A tenth of the next five seconds' trades waited over 2.5 s, and the worst 29 s |
| The sequencers' leader is paused | 0.24 s | 0.14 s, and none refused |
| The exchange's leader is paused in a busy second | 0.8 s, and none refused | 0.5 s, and **12,800 refused** as overloaded |
| 36,000 a second on one exchange | 7,500 carried, at a p99 of 2 to 7 s | 9,000 to 14,000 carried, at a p99 of 2.5 to 11 s. Refusals took as long, and waits were usual 3 s after the burst |
| `busy-maker` at 5,000 a second | Not run | **About 450 a second were carried,** with every machine nearly idle |
| `crowd` | Ended too early | A million orders stood after 260 s. The load's machine allowed only 20,000 open files, so it shows nothing about 40,000 clients |

### The runs that followed

These used the same build and machines, without offloading.

| Run | Result |
|---|---|
| 24,000 a second, with the slower leader | None was refused for about ten minutes, at 4.9 cores. It then fell to about 8,600 fills a second for good. A pass took 120 ms, the exchanges' lines were empty, and most takers found no quote. The sequencers' memory rose to 5.8 GB |
| 36,000 a second, with the quick leader and 20 ms of slack, twice | None was refused in about a minute, mostly at a p99 of 340 to 520 ms. No balance was checked. In one run the lead moved with no fault |
| The same with the usual slack | About 24,000 were carried. But the slower machine led, so this does not show what the slack does |

## The fifth question

[The collapse](collapse.md) and [the slowest trades](slowest-trades.md) have since been traced on a few cores, at a tenth of the rate or less. Does a full leader now keep its rate, and does 30,000 hold for 20 minutes?
Do the new signs of an overload take a noisy host for one? Only the same 26 machines can show that. Real proofs need about 450 more cores, so they come last, and only if the stand-in's run holds.

## Before release 0.7.0

**A full leader no longer collapses, but 30,000 a second is still at its limit. The run with real proofs ended after six minutes, when the sequencers' disks filled.**
There were 30 machines, of which a run on all exchanges used 26 or 27. Their hosts took up to 4.3 of their cores. A short trial gave the quickest to the sequencers. Each run was made once, and none is a comparison of builds.

| Run | Commit | Result |
|---|---|---|
| 48,000 a second for 50 s | 789e0699 | 32,000 were carried on average, from 42,000 at best to 25,000. The p50 was about 450 ms, and the p99 up to 6 s. The lone stand-in prover also closed admission at times |
| 30,000 for 760 s | 789e0699 | The first leader used 5.5 cores, and fell to 25,000 for two minutes. The lead then moved, and the second carried nearly all at 4.5 cores. In the last 280 s, 0.2% were refused, and the p50 and p99 were 38 and 240 ms. Over the whole run those figures were 3%, 56 ms and 990 ms. A profiler ran on the first leader in its worst minutes, though refusals had begun before that |
| 30,000 for 180 s | 1ba7c5e5 | 1.5% were refused, as an overload or for a backlog of proofs. The p50 and p99 were 63 and 510 ms, at 4.9 cores. Ten loads finished their checks: 4,584,387 receipts were final, none was late, and all 553,408 traders' balances were exact. They made 0.087 moves a trade |
| 15,000 for 100 s | 789e0699 | None refused; 24 and 109 ms. Stretches of ten seconds had a p99 of 51 to 172 |
| 12,000 for 100 s | 1ba7c5e5 | None refused; 26 and 260 ms. The first 20 s had a p99 of 625, and the last minute's stretches 78 to 104. The hosts took more than in the run at 15,000 |
| `one-exchange` for 75 s | 789e0699 | None refused; 27 and 165 ms. The first three stretches of five seconds had a p99 of 187 to 349, and the others 40 to 134. In those, the taker's own was 22 to 88 |
| `failover --pause` | 789e0699 | None refused. Receipts paused for 0.16 s at the sequencers, and for 0.38 s at the exchange in a busy second |
| `overload`, 36,000 for 15 s | 1ba7c5e5 | 10,800 were carried, at 152 and 680 ms. After five seconds the p99 was 380 to 450. Refusals had a p99 of 800 ms in the first five seconds, and then of 35 and 7. The exchange's capacity was not measured by itself |
| `busy-taker` | 1ba7c5e5 | All 5,000 a second were carried, with 0.019 moves a trade. The p50 was 72 ms. The p99 was 220 to 575 ms for 50 s, and 1.3 s in the last ten, for a reason that was not traced |
| `busy-maker` | 1ba7c5e5 | About 2,100 a second, with 0.2 moves a trade. The desk's one thread is [the likely limit](busy-maker.md) |
| `crowd`, on three exchanges and eight loads | 1ba7c5e5 | Beside a million resting orders, 40,000 clients reconnected in 5.7 s, and no leader moved meanwhile. One trade was refused, a requote waited up to 1.9 s, and all balances were exact. One exchange changed its leader three times just after the trading had ended, which was not traced |
| `many-markets` | 1ba7c5e5 | It was ended before its summary. About 1.5% of its takers found no fill |

The earlier run at 30,000 had a p99 of 200 ms and one refusal. Whether these machines or the changes since made the difference is not known.

A profile of the leader showed that it executed whole batches again to say what had spent a note, which took 5% of its time. It now executes one action. That gain was not measured by itself.
Its largest other costs were telling exchanges of each entry (15%, of which half is signing receipts), checking orders' signatures (9%), the core thread (10%) and a snapshot that was being written (9%).

### With real proofs

This run was of 812e4f93 with the change of 9a122774. It began with 200 million nullifiers, the default ledger of three replicas and proofs of 30 CPU-seconds. Of its 864 cores, 624 proved.
In six minutes it carried 28,900 of 30,000 a second, at a p50 of 78 ms and a p99 of 1.1 s. Its best minute refused only 728 trades that built on refused ones, and had a p99 of 295 ms. The loads' p99 from receipt to final lay between 82 and 128 s.
The first leader's disk twice did not answer for 8 s, and the lead moved several times.

Each sequencer had about 24 GB of disk free. That was a wrong guess, as a new chain had taken 18 GB in 13 minutes. Nullifiers took 6 GB and their index 3, ended orders 4, the log 4, and two snapshots 7.
The sequencers refused trades once under 1 GiB was free. But a snapshot wrote 3.5 GB, so two of them ran out and stopped, and the cluster with them. A sequencer now keeps room for its next snapshot as well. In a later run with only 9 GB free, the sequencers refused trades for a while and handed over the lead, and none had stopped after 300 s. There was no such run without that change.
The run was given up there. So no balance was checked, no audit was made, and it is not known whether its last receipts would have been final in time. Its machines cost too much to run it twice.
