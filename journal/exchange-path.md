# Shortening an exchange's path to a receipt

The aim was one exchange at 5,000 fills a second of the reference traffic, with an order-to-receipt p50 of 20 ms and p99 of 50, and four at 20,000.
**The rates are met, and so is one exchange's median. Its p99 is met in ordinary seconds only**, because a busy second of 15,000 fills is more than one leader can carry.
[The earlier runs](replicated-exchange-speed.md) are the starting point.

## How it was measured

Every node had a virtual machine of its own, on AMD EPYC hosts that others also used. Round trips were 2 to 3 ms, through tunnels that use the nodes' cores.
Members, sequencers and load machines had 8 cores. There were two gateways of 6, one builder and 32 prover cores, with `--block-time 6s --proof-cost 0s`.
The build was incremental, which is somewhat slower than a release. It was 14d24ec without the sequencer's changes of the same hour, and with switches added.

```sh
veil load --cluster cluster --out out --through exchange --rate 2500 --traders 200000 --seconds 130 --seed 7 --first-token N --start-at TIME
```

Two machines ran that, on different tokens, so there were 40 makers and twice the markets. With one seed their busy seconds coincide.

| | Before (beddc04) | One exchange | Four exchanges |
|---|---|---|---|
| Fills a second; traders | 5,000; 50,000, from one machine | 5,000; 400,000 | 20,000; 400,000 |
| Length | Two runs, of which 13 and 10 s count | 130 s, with two busy seconds | 100 s, with one busy second and a leader killed |
| p50, ms | 49 to 58, by second | 19.6 and 19.8 | 23 to 29 |
| p99 of an ordinary second, ms | 83 to 122 | 22 to 122, and mostly 28 to 41 | Mostly 35 to 65 |
| p99 of all, ms | No busy second was measured | **286 and 299** | **49 to 266** |
| A busy second's p50; p99, ms | | 132 to 197; 478 to 528 | 35 to 235; 62 to 521 |
| Within 50 ms | | 95% | 92 to 99% |
| Splits and merges a fill | | 0.073 | 0.076 |
| Refused; late; traders not recovered exactly | | None | None |

The first column had smaller sequencers and gateways, of 4 cores, and too few provers, so the operator refused the rest of those runs. Its trades took
about 10 ms at a gateway, against 8 in the others.

The four exchanges had eight loads of 50,000 traders, three gateways, one ledger replica and 112 prover cores. A range is over those loads. They started up to 18 s apart,
because two sequencers had to be started again, so their busy seconds did not all coincide. One exchange's two loads shared theirs, and had the worst figures. The others' peaked at
10,000 a second, with a p99 of all from 49 to 164 ms. The killed leader's loads had no receipt for at most 93 ms.

## The roofline

**Time.** A fill needs five round trips: trader to exchange, the exchange's commit, exchange to gateway, gateway to sequencer, and the sequencer's commit.
That is about 12 ms here, and two syncs and the signatures make it 15. The best seconds had a median of 13 to 16 ms. A second commit made it six trips and three syncs.

**Cores.** Eight cores allow 530 µs a fill in a busy second, and any one thread 67. A fill comes with ten requotes and 1.7 signed orders. These are
the leader's µs a fill at 5,000 a second, and in one second that was partly busy, when larger messages make everything cheaper.

| Threads | Before | After | At 9,600 a second |
|---|---|---|---|
| Streams and checks | About 390 | 180 | 115, on two threads |
| Engine, one thread | 108 | 92 to 103 | **72** |
| Proposer, one thread | 80 | 73 | 52 |
| Consensus and log | 100 | 160 | 92 |
| The whole machine, with its tunnel | About 900 | 760 to 900 | 510 |

So the engine's thread ends at about 13,000 fills a second, and the machine at about 15,000. The engine's profile is flat, and consists of cache misses:
no function has more than 7% of it. The same log cost one follower 76 µs a fill and the other 105, so the host matters as much as the code.

## Each change by itself

In one run, each second had one change switched off, in shuffled order, 15 times each. The figures are medians over those seconds.

| | p50, ms (range) | p99, ms | The leader's µs a fill, without its tunnel |
|---|---|---|---|
| All changes | 18.1 (14.5 to 27.9) | 35 | 528 |
| Fills told after the second commit | 22.9 (20.6 to 29.3) | 39 | 541 |
| Four large entries in flight | 24.4 (19.6 to 36.1) | 44 | 427 |
| Entries of a sixteenth of the log, and not an eighth | 19.7 (16.0 to 25.9) | 35 | 545 |
| Every first signature checked | 20.9 (16.0 to 32.6) | 41 | 633 |
| The leader decrypts its own entries | 18.6 (16.5 to 29.1) | 32 | 540 |

Two earlier tries, with phases of ten seconds and then of two in a fixed order, showed nothing. The hosts' noise moved the median by 10 ms within a minute.

**Telling a fill early** saves 4.8 ms. Only the event goes early, and the order's answer still waits for the log. The leader would otherwise have to work out
reports ahead of the engine. An event goes early only if every earlier match of its market is answered, and its order's earlier fills are told. So its index is
certain, and any later request sees the fill. I first meant to track orders alone. But the engine takes a market's answers in order, so a wallet
that asked for the fill at once could have been told that there was none.

**Small entries** save 6.3 ms, and cost half a core on the leader. An entry leaves once it is an eighth of what is in the log. The gathering was the lesser part:
a large entry is also slow to send, apply and answer, each on one thread. A fixed number in flight lets entries leave in bunches, and this rule spaces them.

**Signatures are skipped, and not checked in bulk.** One alone costs about 65 µs, and a message seldom holds two. A queue shared by all streams would fill the
vector lanes, at perhaps a third of that and two more changes of thread. It was not built, because the gateway checks each signature anyway. A stream that has paid for
fills already placed orders whose notes were not looked up, and a chain's later links were never checked. A forged first link does no more harm than those, at a like price.
Around a change of the fee everything is checked, as only the signature tells which fee a chain is for.

**The leader keeps the entries that it proposes**, and does not decode them again. That gained no time, and about 10 µs of the engine's thread, which is near the noise.
It stays because that thread is the limit.

**Snapshots go in pieces of 4 MiB.** A member peaked at 1.0 GB, against 2.0 GB resident in a longer run that wrote some whole. No gain in the tail could be shown:
the p99 was 70 ms for 36 s with whole snapshots, and 73 for 32 s with pieces. So snapshots were a wrong guess for the stalls. About one ordinary second in twelve still has a p99 over 50 ms.
In two samples, the wait was on the way through the gateway and the sequencer, and in one of those the sequencer's host was taking an eighth of its cores. The cause is not known.

**These were not measured apart:** a trader's steps share their key and lease in the log, streams run on two threads, a checked request needs no task of its own,
and the sweep for spent notes takes small steps on its own thread.

**Matching markets side by side was not built.** It would move the limit from 13,000 to the machine's 15,000, where queues are still long. And an order's note, its id, its lease
and its trader's limit all span markets, so shards would have to agree on each in the log's order. More exchanges do the same with no such cost.

## Past capacity

A new order could wait a second in each queue, for as long as an overload lasted. Now a queue that has not cleared for 2 s allows 100 ms. So a busy second is still served whole.

All three members were confined to one core each for 18 s, at 5,000 fills a second. They went on making 1,000 to 4,000. Refusals came after 212 ms at p50 and 611 at p99, and
fills after 204 and 797, both counted from sending. In a busy second on top of that, refusals took up to 1.4 s and fills 3 s. Waits were ordinary again four seconds after the cores came back.
An earlier starved leader had kept orders for 81 s.

## The load tool

It had two engines, each with its own choice of notes and check of fills. Now `veil bench exchange` is a workload of the one that is left, which uses the wallet library's
`NotePool` and `LiveOrder`, as the daemon does. What remains in the tool is what no trader needs: brokers' streams, and the batches that make a given trade happen on a book.

| | Send lag's p99 in ordinary seconds |
|---|---|
| A trader halves a note after waiting for it | 31 to 64 ms |
| The pool splits ahead of need | 9 to 26 ms |
| And a waiting order no longer clears the pool's wish for a split | 8 to 12 ms |

The rows also differ in how long a trade holds its note, which fell from 50 ms to 19.

I took the first slow busy seconds for the exchange's. But its queues were empty then, and the one load machine was full: signing costs the tool about 470 µs a fill.
`--first-token` was added so that two machines can share an exchange. The tool also never opened a new lease after one had lapsed, and now does.

## Dating fills

A wallet that was away dated its fills by their batches, up to minutes early. A time in `Fill` would have broken released clients, and needed a migration of every stored order.
Receipts are numbered in the order of time, so the engine keeps one receipt's number for each second, and `FillTimes` looks a fill up among those.
