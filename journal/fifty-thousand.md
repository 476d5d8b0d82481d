# Reaching 30,000 and 50,000 trades a second

Each figure is one run, on the machines that [the manual](../docs/performance.md) describes. The manual has the current results. This entry has how they were reached.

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
