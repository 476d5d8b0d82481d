# Followers check and sign for a busy leader

**This was built, measured and taken out.** The code is [a patch](leader-offloading.patch), and ran until commit 15f1fbf0. At 30,000 trades a second [on separate machines](where-time-goes.md#with-sealed-orders-and-the-windows-slack-at-e97e7e6e),
it saved the leader 1.2 of its 4.7 cores and cost the followers 2. The p50 was 43 to 58 ms with it, and 40 to 43 without. It did not rescue a leader that was already full, and it lets a stolen follower have an unsigned order accepted.
It may be worth that for 50,000 a second, which was not tried. The rest of this entry describes it as it was built.

## The problem

On separate machines the sequencers' leader [carried 26,000 trades a second with full cores](where-time-goes.md), while each follower used two. It spent 215 to 245 µs a trade, and may spend about 130 if 30,000 are to have a p99 of 100 ms.
A model read a profile of it at 20,000 a second. These shares of the leader's time need no state, and are sums of the named functions.

| Work | Share |
|---|---|
| Unsealing moves, and checking and hashing orders and moves | About 16% |
| Signing receipts | 10% |
| Checking the Ed25519 signatures of lists, reads and cancels | About 7% |

A trade has one signature for its receipt and one for each move's. All other answers of an entry already share one. So there was no signature to drop.

## The design

The leader sends such a *job* to a follower in one call, and does it itself if no answer comes in time. The follower runs the function that the leader would have run. Neither the log nor any message to an exchange changes.

- **Only in heavy traffic.** The leader adds up an estimate of each job's cost, and keeps all jobs while they need under a twelfth of its cores. Above that it sends them all. Jobs go on in order, so sending only some would delay them all alike.
- **To the follower with the least in hand,** among those that are prompt. A late job costs one wait of 20 ms. That follower then gets only probes, which no order waits for, until one comes back within 10 ms. So a follower in a distant site is never used.
- **It adds two round trips** to a trade in heavy traffic, one before the log and one after it.

The leader's network threads carry the calls, so a sequencer now has three of those for eight cores, where it had two. That number was not measured.

An exchange's members also chose a replica to follow at random, so the leader wrote and sent a third of their streams. A member now moves on once it has had 16,384 events from the leader.

## Whose word counts

Followers once vouched for direct swaps, and [that was taken out](bugs/known-19-dishonest-sequencer.md), as a false word could get a receipt for an unsigned action. A follower that signed whatever its caller sent would be worse, since a TLS key would then be worth the receipt key.

So a job and its answer are encrypted under a key that is derived from the receipt key. Whoever can give a false word, or get a false promise signed, can already sign any receipt. A stolen sequencer still can, and can also win an election.
What is new is that a stolen follower can stop settlement in heavy traffic without first becoming the leader, and that a fault in a follower's processor can spoil a verdict or a receipt as one in the leader's always could.

The key also depends on the charter's revision and the format level. So a follower that would choose another key, or lacks one, fails the call, and never declines a good order.

Asking both followers would remove the single word. It would double their work and the bytes, and the loss of either would put everything back on the leader. It was not built.

## What it gains

In the first trials, all nodes shared four virtual cores. Each sequencer was started on one core and then pinned to one of its own, so that 2,400 fills a second count as heavy traffic.
Each exchange sent a parcel every 30 ms. By the consensus threads' time, entries were still about a third as large as at 30,000.

```sh
benches/order-log.sh 0 5 2400 --moves 0.4 --turn 30ms
```

A fill has 1.7 plain orders and 0.4 sealed moves, and there are no lists. Each column is one run, and the machine was crowded. The core thread's work did not change, so its row shows how slow the machine was.

| µs a fill | 9486ce48 | Offloading, encoded on the network's threads | 9486ce48 | bc056b29, which encodes on workers |
|---|---|---|---|---|
| The leader's core thread | 31 | 33 | 22 | 28 |
| Its workers | 166 | 63 | 113 | 68 |
| Its network threads | 61 | 102 | 38 | 84 |
| The whole leader | 359 | 301 | 238 | 264 |
| The same, over its core thread | 11.7 | 9.0 | 10.9 | 9.6 |
| Each follower's workers | 29 and 34 | 88 and 107 | 18 | 67 and 78 |
| Bytes that the leader sent | 5,290 | 6,850 | 5,290 | 6,900 |

**Allowing for the machine, the leader's workers do under half as much. But the whole leader saves only 12 to 23%, and it sends more.** In the second pair it took more time than before, on a machine that was then a quarter slower.
We had guessed that a call costs the leader 50 to 100 µs. It costs about 300 here, if each parcel and each entry made one, and moving the encoding to workers changed little.

So the leader now keeps any job under 250 µs, and makes jobs twice as large while it offloads. **Neither change was measured.** By calculation 30,000 trades a second then make about 1,500 calls a second,
and the leader takes about 165 µs a trade where it took 215. That is short of the aim of 130.

In one run of two exchanges with three members each, none followed the leader after 28 s at 600 trades a second. A member that does so costs the leader about 2 KB for each of its exchange's trades, by calculation.

## The pause of a second

Receipts had once stopped for a second at 30,000, and no periodic job of the sequencers was found to do that. The table's indexes grow in 1,024 shards, and a freeze copies no row.
In five minutes at 20,000 a second, with eleven snapshots, no item spent over 0.31 s in any of the leader's stages.

## Not built

| Option | It would save | Why not |
|---|---|---|
| An exchange's leader takes its signed entries from a follower | About 2.7 KB and 25 µs more, and one round trip, by calculation | A pause of that follower would have to be made up from the recent entries, which last under half a second at the peak. It is the next step if the leader's link is the limit |
| Exchanges send each parcel to all replicas, as gateways do | Most of the bytes of jobs and of the log, and half a round trip | Each follower would have to unseal every order to fill in its log |
| Jobs share one stream to each follower | A part of each call's cost | It needs its own numbering and reconnecting, which should wait for a profile on separate machines |
| An answer has only the commands that the check has changed | Little | Orders are sealed, so nearly all of them change |
| An immediate order and its match as one command | 20 µs, by an earlier estimate | It changes the log, the book and every desk |
| Followers answer lists | Their look-ups' signatures and their calls. The check of their signatures has moved | The rest is small |
| Not freezing the table for a member that only resumes | Nothing | A freeze copies no row, and that copy is dropped at once |
