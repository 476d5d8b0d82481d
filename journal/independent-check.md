# An independent check of the promises

A language model wrote this check and this entry. It read the requirements and the manual, and not the Rust source. It used
only the `veil` program, as a user would.

## What is promised, and how it is checked

`python tests/promises/run.py VEIL OUT` records what clients send and get back while nodes fail, and then judges the record.

| Promise | Check |
|---|---|
| Every receipt is final within 50 blocks | `veil receipt` for each, and the checker's own clock |
| What is `done` settles once, and a refusal never does | The commands' reports equal the histories restored from the ledger |
| A revoked offer cannot be taken | Every third offer is revoked, and then accepted |
| `unknown` can be resolved, and a rerun repeats its outcome | Commands are killed at random, and rerun at once and at the end |
| No quote fills over 5 s after its switch, or after a cancel's answer | A taker keeps buying, and a stale quote would be the best price |
| Each feed holds every fill once | Two daemons' feeds and pages equal the taker's fills |
| A fill's time is right | It is within two blocks of the taker's order |
| The phrase and the ledger alone give the funds back | Restored with every other node stopped, and compared with arithmetic |
| The chain is valid, and nothing is minted | The audit of an export, whose escrow equals what owners hold |
| Amounts and phrases are not readable | Planted values are searched for in the export and the logs |
| Trading reopens by itself | Every node is ready again after each fault |

The cluster has three ledger replicas, three sequencers, two builders, two gateways, an exchange of three and one prover with
three slots. Blocks take 4 s, and `--proof-cost` is `0s`. The clients are six wallets on the command line, two makers' daemons on one phrase,
a taker's daemon, and `veil load` at 20 trades a second.

There are 13 faults, one at a time. The leading sequencer, exchange member and ledger replica are each killed, and each paused for 7 s.
The posting builder is paused, and wiped. A gateway is paused, three blocks that hold a batch are undone, and the receipt key is replaced. Last, the leading
sequencer is wiped, and then both builders. Meanwhile each maker keeps throwing a switch: its daemon is frozen or killed, its bot hangs,
its feed closes, or it cancels.

## Results

Both runs had seed 1, on a shared machine of 32 cores.

| | A build from before 3a0ed8a | 50d7f3b |
|---|---|---|
| Checks kept, of 14 | 13 | 13 |
| Requests; their runs; runs killed | 1,815; 3,620; 76 | 2,012; 3,972; 75 |
| Receipts looked up, all final | 1,492 | 1,649 |
| The longest wait for finality, of 200 s allowed | 83 s | 68 s |
| Fills in each feed | 584 | 671 |
| Switches thrown on a trading quote, and probed afterwards | 30 | 28 |
| The last order that met a hung bot's quote, after the hang | 3.6 s | 3.8 s |
| The load's trades: receipted; refused while no builder ran | 5,215; 97 | 5,198; 114 |
| Times that were over two blocks wrong | 1,529 | 36 |
| The machine's load average | 26 to 94 | 11 to 34 |

**The check of times fails in both.** In the earlier build, history gave a trade the time at which its batch opened, up to 45 s early,
and the manual promised a block or two. A running daemon did the same to some fills of the other device. 3a0ed8a mended that, and narrowed the promise.

The 36 that remain are 18 fills, each in a feed and in a history, up to 34 s early. All were made while that daemon was dead after a kill.
The manual now allows 12 blocks for those. The check was not loosened to match, so this run exits with 1.

Three smaller things were seen.

- A frozen daemon dates a fill by when it thaws, here up to 8 s late. [The wallet](../docs/history.md#history) says within 5 s for a served directory.
- A paused gateway held two orders for over 5 s in each run. In the earlier one, a paused ledger leader held three for 6 to 7 s.
- At 50d7f3b one `accept` was refused for want of a quorum as the sequencers' leader was killed. It never settled.

## Can the checks fail?

After each run the checker spoils its record in 17 ways, and each must make its check report something new. All were noticed in the earlier run.
At 50d7f3b one was not, through a fault of the spoiler: it took the first refused `accept` for that of a revoked offer, and met the refusal above.
It now picks a revoked one, and all 17 are noticed in both records. A still earlier run was stopped because the checker misread the answer to `DELETE /quotes`.

## Following the manual

On builds from before 3a0ed8a, [the first trade](../docs/first-trade.md) and the three machines of [deployment](../docs/deployment.md) were followed, the latter on three loopback
addresses. That included losing one machine, moving a sequencer, adding nodes, moving building off the sequencers and restarting them in turn. No statement was
found false. The first trade has more than its "one wait": `withdraw` took 20 s, and `cluster up --maker` took 41 s on a busy machine.

## What that first check did not cover

- Peak load, an aged chain, the calibrated proof cost, real networks and systemd.
- Partitions, power cuts, full or old disks, clock jumps, lost provers, the loss of a majority, and two node faults at once.
- Dishonest nodes, forced exits, challenges, `cluster rebuild`, upgrades, and keys other than the receipt key.
- The switches `cancel-after` and `expires`. An order that was sent within the 5 s is not held to when it filled.
- A verifier of its own. Proofs, nullifiers and finality are taken from `veil audit`, `veil receipt` and `veil ledger status`.
- Nodes' data files, metrics and traffic were not searched for planted values. The FEE balance is checked against the restored history's own count of actions.
- Only every 20th receipt and five traders of the load are checked apart from `veil load` itself.

## On separate machines, with real power cuts

A second model extended the checker, again from the requirements and the manual. It read none of the product's source. After it had written the
checks, it read the test of the fixtures and the names of that test's helpers, for the work on the release below.

A killed process keeps its unsynced writes, so the first check said nothing about syncs. The checker now only records when it is given a cluster, and
is told of the faults afterwards. It watches every node's readiness each second, so it needs no signal from whatever breaks the cluster, and the repository
depends on no such tool.

| New promise | Check |
|---|---|
| An offer is taken once | A rival races the seller for every third offer |
| Orders and cancels outlast an exchange's faults | About 100 orders rest at random prices, and every other is cancelled. The rest must be listed at the end, and fill best first |
| A deposit counts once, and an exit pays everything | Wallets deposit in six parts and leave, by force and by withdrawal in turn. Each is restored |
| `expires` and `cancel-after` end a quote | Two more switches, each set to 4 s and held to 5 |
| A daemon's order takes effect once | The taker's daemon is killed up to 30 ms after an order is sent, and old ids are sent again |
| Final stays final | No replica's final height ever falls, and the three replicas' exports agree |
| A healthy cluster takes 99.9% of trades | The loads' trades between a recovery and the next fault |
| A refusal has a kind | Every refused command and trade |
| Disks hold no amounts | Every node's data and log is searched. The search must find the amount in an offer file |

The planted amounts are now four constants, so that each machine can search its own disk without the record. A second load goes through an exchange of its own.
There are 20 checks and 26 spoiled records.

Three machines of 2 cores each held a ledger replica, a sequencer and a member of both exchanges. Two of 4 cores each held a builder, a gateway and a prover, and
a sixth the clients. Blocks took 4 s, proofs had no top-up, the chain was aged by 100,000, and snapshots came every 8 MB. The loads sent 150 swaps and 30 orders a second for 580 s.

The 15 faults came on a fixed schedule, and a power cut dropped what had not been synced:

- A power cut of each of the three machines, and then three partitions, one of them one-way.
- A reorg of 3 blocks, new data and receipt keys, and a power cut of all five servers at once.
- One machine's disk wiped, and another's replaced by a copy from four minutes earlier.
- Each server's clock an hour ahead for 5 s, and then an hour behind.
- Both builders lost with their disks for 20 s, and a partition that left no group a majority.
- Another reorg, and 2 s later a second power cut of all five.

| | 950a139 | c12206d | fb266c3 |
|---|---|---|---|
| Checks kept, of 20 | 17 | 19 | 19 |
| Requests; their runs; commands killed | 3,253; 6,938; 290 | 3,918; 7,518; 300 | 4,294; 8,506; 276 |
| The loads' trades: receipted; refused | 94,537; 13,481 | 95,950; 12,068 | 96,731; 11,287 |
| Of those in calm times: receipted; refused | 53,239; 1,250 | 53,170; 0 | 53,516; 0 |
| Receipts looked up, all final | 6,972 | 7,293 | 7,629 |
| The longest wait for finality, of 200 s allowed | 95 s | 92 s | 90 s |
| Fills in each feed | 996 | 1,368 | 1,460 |
| Switches thrown on a trading quote, and probed | 65 | 66 | 66 |
| Times that were over two blocks wrong | 27 | 35 | 143 |

The first run did not kill the taker's daemon, and had no exits by withdrawal. In no run was anything lost, doubled or late. The third is the candidate for
0.4.0. A third model ran it once, with the checker unchanged, and read none of the product's source. All the spoiled records were noticed.

**What broke at 950a139.**

- When the leading exchange member's clock jumped ahead, every lease lapsed, and `veil load` never took a new one. It was refused for 135 s, until a partition broke its
  streams. The daemon recovered by itself. The load was mended in ce134ce. Leases still lapse at such a jump, which is the safe side.
- A rerun of `cancel` with the ledger out of reach left the order's id and status out of its report. 37c51af addresses that. The second run did not meet the case.
- A daemon dated the fills that it had missed up to 25 s early.

**The check of times still fails at c12206d,** in four ways. It has not been loosened.

| Rows | Error | Cause, as seen from outside |
|---|---|---|
| 28 | 8 to 12 s late | A frozen daemon thawed while the exchange was down, and gave 14 fills the present time |
| 5 | 8 to 11 s early | A daemon's history differs from its feed, which is right |
| 1 | An hour late | A resting order's fill has the time of a batch that opened under a wrong clock |
| 1 | 19 s early | The same kind of row, within the manual's 12 blocks |

While the leading sequencer's clock was an hour ahead, a good offer was refused as expired. It never settled, so no check counts that.

**At fb266c3 it fails on more rows, and by more.** Both feeds now pass. All 143 rows are in histories, of 4,880 that were checked there.

| Rows | Error | Cause, as seen from outside |
|---|---|---|
| 135 | An hour early | Fills in two blocks have the block's time, taken while a ledger replica's clock was an hour behind |
| 2 | An hour early | A resting order's fill has the time of a batch that opened under that clock |
| 6 | Just over 8 s early | Two fills that three daemons saw happen have their batch's opening time in each history |

The first kind is new, and it seems to be the price of a fix. To mend the row that was an hour late, 47816d1 lets no row be later than its block. So a block with an early
time overrules a wallet that saw the right one. Withdrawals and moves in those blocks are an hour early too, though the check counts only fills.
[The manual](../docs/history.md#history) of that commit promises those rows their own moment. The third kind came just after the clock jumps, and its cause was not found.

**The checker's own faults.** A first run was stopped at the power cut of all servers, because the checker did not expect a guarded feed to be refused with 503 while
the exchange is down. Before that, it took the second exchange's name for `exchange-1`, which on several machines is a member of the first.

**A wallet's own power cut** was tried once by hand, at ce134ce. A script withdrew 1, 2, 3 and so on under request ids, and went back two ids after each of 19 cuts of
its machine. The restored history held each of the 73 payments once, and each id always gave one receipt.

**Still not covered:** peak load, the calibrated proof cost, full disks, dishonest nodes, challenges, a frozen rollup, `cluster rebuild`, `POST /orders/batch`, a daemon's own
power cut, how quick a refusal is, and a verifier of its own.

## Upgrading six machines from 0.3.0

Release 0.3.0 ran on five servers under 60 trades a second, with resting orders, two open offers, a maker's daemon, a receipt with no proof and an exit in the inbox. It was
upgraded to c12206d by the changelog's steps, with a second load, receipt and exit across `operator upgrade`. No receipt came for 12.8 s, of which the nodes were kept down for 8. Every
receipt settled in time, a request id still gave its first receipt, five wallets and 1,000 traders of the loads held the right amounts, and the audit passed. In a rehearsal at ce134ce, building
was then moved off the sequencers under load, with none of 953 trades refused.

- **A step was missing.** A daemon of 0.3.0 cannot reach a new exchange. Left running, it could not cancel its quotes, though `DELETE /quotes` reported no error. The changelog now has makers stop it first.
- **A wrong guess.** One exit seemed lost in the upgrade. It had been sent before its note's batch was final, so the note was only parked, and a second `exit` paid it. Both releases do that with no upgrade, and
  `balance` gave no hint that the owner had to act.
- A converted wallet's first daemon gave one earlier fill the present time in its history, and another in its feed.

The upgrade was repeated once to fb266c3, and every check passed. No receipt came for 12.1 s, and 735 of the first load's 5,452 trades were refused for want of a gateway or a quorum. The
second load ran across `operator upgrade`, and none of its 4,263 was refused. No receipt was late, every balance was right, and the audit passed.

One flaw remains that those checks do not cover. An order from 0.3.0 filled on the new nodes while its maker's daemon was stopped. The new daemon's `GET /fills` gave that fill
the time at which it was found, 100 s late, with no batch and no receipt, and put it before an older fill. `history` had its time, batch and receipt right.

The new fixtures' offer lasts 60 days. A shorter one also ends by the clock, which is counted modulo 2^24 seconds, so a fixture that was made in the future would pass on only half of all days.

## After the last run

Reading the code gave another cause for the 135 rows that were an hour early. History drops a wallet's own time if it lies outside the life of its batch, and it measured that life by the ledger's clock.
It now ignores an end that comes before the beginning. That has a unit test, and the check was not run again. The other eight rows are not mended.

## Since then

[The times were fixed](bugs/known-12-times-of-rows.md). The checker now passes unchanged on a local cluster, and CI runs it.
