# Reaching 30,000 and 50,000 trades a second

Each figure is one run, on the machines that [the figures](figures-before-0.7.0.md#direct-swaps) describe. Those are the results. This entry has how they were reached.

## The problem

Release 0.3.0 was offered 30,000 trades a second and proved 24,100, because its leader built trees on the cores that gave receipts. The ledger's
bytes would then have capped it at 35,400. [Builders](builder-role.md) and [short legs](short-legs.md) were built side by side to remove both limits.

## The first run: 30,000 a second

It had three builders, six gateways and 536 prover cores, and a build from just after both changes were joined. Ten minutes passed with nothing refused.

- **Builders were nearly full, and not from building.** Each used 6.5 of 8 cores and took 60 to 76 ms a batch. Trees took only 1.8 cores. Every builder
  verified every batch's proof, at about 210 CPU-ms, because vouchers had been removed as needless when proofs were half as dear. We had expected the trees to be the limit.
  Verifying once, and halving its cost, brought a batch to 39 to 47 ms at 50,000 a second. The two were not measured apart.
- **All three builders followed one sequencer**, which sent 74 MB/s. They now take the followers in turn.
- **A slow builder did not set the pace.** One lost three of its cores to its host and fell 1,169 batches behind, and no trade noticed.
- **The script that was to kill the leader killed two.** Each machine asked whether it led, and the second asked after it had taken over. With the majority down for
  25 s, 799,000 trades were refused. The two were ready 12 and 24 s after their starts. All 27.1 million receipts were final within 181 s, through that, a wiped
  builder, a wiped sequencer, a quarter of the provers down for two minutes and a reorganization of three blocks.
- **A wiped sequencer** was back in 205 s, of which the load lasted 115.
- **A wiped builder chased the ledger.** It fetched 10,090 batches in 122 s, derived its tree in 39, found that the ledger had moved on, and did both again, twice.
  That took 270 s in all. It now fetches four stretches at once, but still derives the tree only afterwards.

## The second run: 50,000 a second for 270 s

It had five builders, eight gateways, 848 prover cores and 400,000 traders. Nothing was refused, and the leader's death paused receipts for at most 148 ms. But the
reference traffic's busy seconds are then 150,000, and each took two more seconds to drain. Receipt p99 was 540 ms, where an ordinary second had 40 to 70.

These are the leader's cores in an ordinary minute, and its stages' mean waits in that minute and in ten seconds around a busy one.

| Threads | Running | Waiting for a core |
|---|---|---|
| Executing and signing | 1.46 | 1.36 |
| Network | 0.87 | 0.66 |
| Core | 0.41 | 0.17 |
| Consensus and log | 0.55 | 0.67 |
| Storing sealed batches | 0.26 | 0.11 |

| Stage, ms | Ordinary | Around a busy second |
|---|---|---|
| Second check | 6.1 | 21 |
| The core's inbox | 0.6 | 17 |
| Parked, for those that were | 2.3 | 39 |
| Log | 7.8 | 42 |
| Signing | 2.7 | 11 |

With the network's tunnel the machine used 4.7 to 4.9 cores, which is about 95 µs a trade. Eight cores allow 53 at 150,000 a second. Every stage stretches together, so
no one of them is the limit. A follower is as full, since it also sends 90 to 200 MB/s to builders. [The path alone](busy-seconds.md), with no batches stored or sent, had carried
that second at a p99 of 204 to 293 ms.

These were not built:

| Option | What it should save, by calculation |
|---|---|
| Builders pass batches to each other, or only two follow sequencers | Most of a follower's 0.9 cores of network, and of its tunnel |
| Storing and sending batches waits while the receipt path has a queue | 0.3 cores on the leader, and more on followers, for the second that matters |
| The log holds only what ordering needs, and builders get the actions from gateways | Most of the executing, encrypting and copying on every sequencer. It changes what a receipt rests on |

## The third run: 50,000 a second for 760 s

It had the same machines, 2 million traders and commit 659925f. Every promise held, and three things were worse than in the second run.

- **Busy seconds were partly refused.** The leader used 5.8 cores where it had used 4.8, perhaps because of five times as many live notes. That was not profiled.
- **The wait for finality was flat at 90 s for only about seven minutes.** It had reached 125 s for the trades of second 525, before any fault could touch them. The builders were later seen
  1,000 batches behind, with under 1 GB of memory free and batches taking 58 to 84 ms. Their disks were too small, so 10 GB of each one's files were in memory, beside 7 to 10 GB of
  witnesses and proofs. We think that this left too little page cache for the trees. It was not confirmed on a larger disk.
- **A restarted sequencer was ready after 43 s.** It took the log again after 19 s, and replayed for 24 more. The follower was wiped four seconds before that ended, so receipts paused for 4.1 s.

In its first 12 s, 185,000 trades were refused for want of provers, which were still being started and had not yet earned admission's trust.

## The audit

`veil audit` of the second run's chain, on one 8-core machine and over the network, had checked 11 million actions 164 s after it had set up the aged history. That is 67,000 a second,
on about six cores. It was stopped there, so no run's chain was audited to its end.

## Those runs side by side

| Trades offered a second | 5,000 | 30,000 | 50,000 | 50,000 |
|---|---|---|---|---|
| Seconds counted | 150 | 600 | 270 | 600 |
| Traders | 100,000 | 1 million | 400,000 | 2 million |
| Builders; gateways; prover cores | 5; 8; 96 | 3; 6; 536 | 5; 8; 848 | 5; 8; 848 |
| Trades receipted | 769,801 | 18,584,840 | 13,885,744 | 30,581,041 |
| Refused | None | None | None | **1.1%** |
| Wait for a receipt, p50 | 10 ms | 19 ms | 29 ms | 39 ms |
| Its p99, with a refusal as an infinite wait | 33 ms | 83 ms | **530 ms** | **Refused** |
| Receipt to final, p99 | 89 s | 109 s | 95 s | **186 s** |
| Posted bytes an action | 188 | 187 | 187 | 187 |
| Gas a trade | 6,146 | 6,063 | 6,086 | 6,076 |
| Commit | 7ca4960 | afedcc2, with endorsements | 7ca4960 | 659925f |

These failures came at 50,000 a second. The first row is from the run of 270 s, and the others followed the longer one, in whose last 100 s 4.7% were refused.

| Failure | Result |
|---|---|
| The leader is killed | Receipts paused for at most 148 ms, and none was refused |
| It restarts | Ready after 43 s, and after 19 s in the third run |
| A follower is wiped before that has ended | Receipts paused for 4.1 s. It was ready after 211 s, mostly with the load over |
| A builder is wiped | Others went on. It was ready after 259 s, mostly with the load over |
| A quarter of the provers stop for 2 minutes, and 3 blocks are reorganized | The slowest receipt was final in 189 s |

## The release's run: 50,000 a second for 840 s

It followed [cheaper receipts](cheaper-receipts.md) and [builders at peak](builders-at-peak.md). [Another entry](figures-before-0.7.0.md#direct-swaps) has its layout and totals. Of 47 machines, a test of random
reads took from 5.1 to 9.8 s, and the sequencers and gateways were given the quickest. Nothing was refused in 43.4 million trades, through the failures too. Two aims were missed.

**Receipt p99 was 122 ms, where the aim is 100.** The busy seconds are 5% of all trades, so they alone set it. Each had a p99 of 76 to 240 ms, and the other seconds had 49. No trade waited over 290 ms.

**The wait for finality was flat for only three minutes.**

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Median, s | 95 | 96 | 93 | 95 | 110 | 106 | 130 | 146 | 141 | 166 | 159 | 168 | 177 | 172 |

We had expected four builders to be enough, as they had been with stand-in proofs, and had blamed the earlier growth on their memory. Two things were seen, and neither was tried apart.

- **The builders were full.** Each used 6 to 7 of 8 cores: 3.1 for the trees, 1.2 for checking proofs, and most of the rest for sending witnesses and taking proofs. They were 150 to 300 batches behind
  after the first minute, and 400 to 450 after the eighth. That is 18 s of the 50 that the wait had grown by then.
- **The posting builder changed about 55 times.** One gives way when it is 2 s behind another, and builders that are all behind take turns at that. Each change wastes the groups that are being
  aggregated, and the ledger's blocks have only 15% to spare for catching up. We think that this is the rest.

The next steps are to let a posting builder lag for a block's time before it gives way, and to run six builders, which would take a third of the checking and serving off each.

**The wiped sequencer did not come back under load.** It installed a snapshot after 139 s. The leader had cut its log by then, probably for want of disk, so a second snapshot followed. Deriving the index
for that one filled the 8 GB disk on which we had put the cache, and the node stopped. Started again with the load over, it was ready in 91 s.

**A ledger replica that was away for 2 s took 45 s to be ready,** 40 s after the reorganization and with real proofs. With stand-ins and no reorganization it had taken 5 to 17 s.

An auditor followed the chain on one machine, whose host took up to three of its cores. It accepted all 43.9 million actions.

## The release at 5,000 a second

It ran on the same chain and machines, seven minutes after the large load had ended. The p50, p99 and p99.9 were 9, 17 and 26 ms, where the aims for the last two are 15 and 25. For its last 130 s, all that the followers sent was
delayed by 18 ms, and they were 31, 39 and 48. The leader's machine used 4.1 cores even at this rate, and the followers' 1.3 and 1.9. That was not profiled.

## The release against 0.3.0

The two ran alternately on one 32-core machine with no AVX-512, with seeds 916041 to 916043. Nothing was refused or late, and every trader recovered exactly.

```sh
veil cluster up --dir DIR --detach --proof-cost 0s --block-time 4s --provers 2 --prover-slots 10
veil load --cluster DIR --out OUT --rate 3000 --traders 20000 --seconds 20 --seed SEED
```

| | 2d6e81e | fb266c3 |
|---|---|---|
| Receipt p50, ms | 5.8, 5.2, 8.2 | **7.3, 8.7, 11.4** |
| Receipt p99, ms | 127, 20, 27 | 43, **32, 36** |
| Gateways, CPU-µs a trade | 475, 455, 425 | 414, 399, 381 |
| Sequencers, with builders inside | 1,461, 1,420, 1,240 | 1,437, 1,368, 1,234 |
| Ledger | 550, 367, 404 | 326, 318, 373 |
| Provers, with no top-up | 9,074, 7,065, 7,763 | **10,566, 10,979, 11,671** |
| Posted bytes a trade | 341, 337, 338 | 199, 203, 198 |
| Gas a trade | 14,909, 14,839, 14,845 | 6,378, 6,437, 6,339 |
| The machine's wait for its host, s | 3.7, 0.8, 26.2 | 17.4, 27.5, 62.5 |

So on one shared machine, the release's median wait was longer in every pair. Its provers do more real work, and its machine also waited longer for its host. We did not tell those causes apart.
