# What checked each promise

## Before release 0.7.0

A model that had written none of the code read the manual and the changes to orders from b1623117 to 812e4f93. It then ran `run_traffic.py` twice, with real proofs, on eight cores at optimization level 1.
Other work shared the machine. The first run is the first of this check to pass whole.

| Run | Calls | Faults | Settled | Verdict |
|---|---|---|---|---|
| The defaults, at 812e4f93 | 9,000 | 54 | 2,843 actions in 27 batches, none late | All 38 checks held, the audit among them. All 42 planted defects were noticed |
| Seed 2 for 120 s, at 2.5 times the pace, with the fix below. It replaced four keys, and made no backup or resize | 12,521 | 41 | 3,611 actions in 17 batches, none late | 36 held, and the backup's check was unused. `available_is_the_rest` failed 6 of 3,134 cases, which was the checker's fault |

That check left out `withdrawing`, which [the balance's fields](../docs/spec/reports.md#balance) list as set aside. Each of the six was off by exactly the amount or the fee of one waiting withdrawal. It now subtracts that field, and holds for both records.

Directed scripts, which are not in the repository, tried what the reading suggested. They too used real proofs.

| Suspicion | How | Result |
|---|---|---|
| A backlog's cutting of notes loses or doubles something | Seven new wallets each sent 256 immediate orders at once. Six met a fault 60 ms later: a kill of the sequencers' leader, both gateways, the exchange or the daemon, a pause, or another folder's cancel of all. Two folders then repeated every call | Each order had one outcome, and none filled after the cancel. Every balance was exact, also when restored from the ledger alone |
| Serving the largest first lets an old price trade | 287 calls moved or cancelled 64 brief quotes, under takers and pauses | None of 7,129 fills had an old price |
| Folders still disagree about an order that meets its owner's | A maker hung, the exchange's leader was killed, and the order came just after | **Broken** in 2 of 2 tries, and on b1623117 too |

A new leader holds an order for 4 s while a maker is silent, but the desk took 2.5 s of silence for a rest. So one folder said `done` and `open`, and the others said `refused` as `self_trade`. Nothing traded.
The desk now waits 5 s (`an_order_is_not_called_open_while_a_new_leader_holds_it_for_a_hung_maker`). It must still answer before the call's deadline, so by reading, a leader that matches the order only in the last second before its ticket lapses can bring the same about.

These are the promises that this check does not cover. CI's own tests are not counted here.

| Promises | What was missing |
|---|---|
| Overload, and refusing nothing at the peak | The load was under 100 calls a second, apart from the bursts above. Pauses were not timed |
| Suspended orders, and the loss of a majority | No majority of the sequencers lost power. There was no rebuild or `cluster recover`, and the stopping of a cut-off majority was only read |
| A held cancel of all, and dated request ids | No clock was wrong, and no exchange restarted in an outage of the sequencers. The held cancel was only read |
| Limited tokens and mandates | The bar at a token's volume was only read |
| Freezes, challenges, a change of fee, damaged disks, dishonest nodes, upgrades, the page and the Python client | None was tried |
| Changes after 812e4f93 | Only the fix above was in any of these runs |

## After release 0.6.0

A model checked the promises about orders and money, with the changes from 9486ce48 to 61fd1118 in view. It had written none of those but shown sizes, so that part is not independent.
It used four cores and the stand-in for proofs, so **no audit was run**, and that check failed in each run. A patch that was not kept made the leader offload every job, in the last three runs below and in the scripts for offloading and failover.

`run_traffic.py` now also sends first attempts, commands with no request id, calls to starting daemons, immediate orders on fresh deposits, lone brief orders, brief quotes and shown sizes. It had four runs.

| Run | Calls | Faults | What else failed of its 39 checks |
|---|---|---|---|
| Seed 1, at 4f2e8965 | 5,231 | 38 | Nothing |
| Seed 2, at d3b60c02 | 6,248 | 61 | The checker missed that a fill from the ledger has no batch, and is mended. A daemon exited with status 1 while all sequencers were down, and said why. Five orders whose guarding feed had closed were `cancelled`, and not `disconnected`, after their daemon was killed |
| Seed 3, with both fixes below | 807 | 36 | Other tests starved it, so trades were refused for most of it and a key was not replaced in time |
| The same, shorter | 3,964 | 53 | Gateways and sequencers were out of reach at its end, probably because other programs had its cores, and a restored folder got no receipts. The judge crashed on that, and another folder's rows were used. Seven balances during an exit failed only as the checker leaves out `withdrawing`. It also found the two wrong reports below |

Directed scripts, which are not in the repository, checked the rest.

| About | How | Result |
|---|---|---|
| Starting wallets | About 30 orders from stale folders, after another's trades and holds, six new receipt keys, a new home and a halt. Eight more ran with no gateway | The orders held. Quotes had find 1 |
| Sealed orders | Four phrases were restored with open and partly filled orders, then cancelled hard or not, and left by `exit`. One left by force after a fill on its deposit | Held |
| A `Set` that follows its `Open` | 16 cases in which a relay held or dropped messages, while the quote was taken, moved or cancelled, or its daemon died | Held |
| `Extend` | Seven kinds of setting traded 12 s after their daemons were killed or paused | Held |
| Whole notes | 12 commands beside each of five kinds of lone order | Find 2 |
| Offloading, and the table in pieces | 59,232 orders through ten kills, pauses and wipes of sequencers and two new receipt keys. All 59,261 receipts had a good signature. Of 150 that were looked up, 149 were final, and one still receipted. 3,000 resting orders outlasted snapshots of 20 MB | Held |
| An exchange's quicker failover | 203 settings, 581 takers and 149 cancels through 21 pauses and kills. A larger run was not judged, as its script crashed | No old price traded, and no cancel was lost |
| Overload and a busy taker | Three daemons sent 117,492 orders, of which 34,493 met `busy`. A small trader's 113 orders, replacements and cancels were all done | No failed or refused order traded, and every balance was exact |
| Shown sizes | 150 settings that changed `show` under 618 takers, and a mandate through a failover | Held |

| Find | What happened |
|---|---|
| 1 | A quote that went ahead of the first round could not be moved, and its old price traded. It is fixed (`first_quote_cannot_move.py`) |
| 2 | `withdraw all FEE` failed beside an order on a whole note. It is fixed (`whole_note_keeps_all_fee.py`) |
| 3 and 4 | Two folders that raced under one request id gave different outcomes, once for an order and once for a payment. Neither moved money twice. Both were later reproduced and fixed (`all_folders_agree_that_an_order_never_stood_if_it_met_its_owners_as_it_entered` and `racing_payer_blames_deposit.py`) |

It did not try the Python client, `run.py`, quotas, real proofs, a change of fee, or offloading at its own threshold.

## Release 0.5.0

A model that had not written the code listed the promises of the brief, the design and the manual at 4a406da0. It used only the program, the Python client and a browser.
It recorded each command and call with its answer, and judged that record. CI's own tests are not counted here.

Its main check gives each of seven groups of traders a token of its own, so that plain arithmetic on their answers predicts every balance. Meanwhile it kills and pauses leaders, gateways, provers, daemons and commands, and undoes blocks.
Afterwards it compares each wallet with that prediction, with its own history, and with four new folders: one from the phrase and one from the view key, each with and without the operator.
One such run had 7,089 actions, 28 faults of nodes and 62 of daemons. Another had 5,909 actions while the cluster was resized. These scripts are not in the repository. It also ran [`tests/promises`](independent-check.md) with seed 7.

| Promise | How it was checked | Result at 4a406da0 |
|---|---|---|
| A receipt settles, within 50 blocks | Every row of 32 wallets' histories in those two runs, and the audit's count of late batches | Held there. Two other runs were late, as [told below](#runs-that-were-starved) |
| Nothing is minted or spent twice, and the roots form one proven chain | `veil audit`, the predicted balances, and the three replicas' exports in `tests/promises` | Held |
| A phrase rebuilds its funds from the ledger alone, and a view key shows the same | The balances and rows of over 50 wallets | Held |
| A command takes effect once | Kills and pauses, with and without request ids. Two folders of one phrase, copied or restored, raced 170 orders, offers and withdrawals under one id | Held, but see find 5 |
| A fill-or-kill order trades all or nothing, and nothing fills after a cancel | 1,546 such orders raced 773 cancels and as many replacements. One order met 256 others | Held |
| A stop waits for its price, and then fires | 133 stops through faults, and directed cases with halts, failovers and quotes | Held against plain orders. **Broken against quotes:** find 1 |
| A dead bot's quotes end | Each of seven switches four times, in `tests/promises` | **Broken once:** find 2 |
| An invoice is paid once, and its payee sees that | 157 invoices, with rival payers, copied folders, revokes and expiries. Also 64 and 128 open at once, and a payee's forced exit | The funds were right. One answer was wrong: find 3 |
| A limited token keeps to its band and volume | 36 tokens with two bots each, through crashes, and 20 directed tries to exceed the limits | Held |
| A mandate keeps to its limit and size, and leaves the book with its bot | 41 mandates and 552 fills | Held |
| Cancels work in an overload | 50 cancels during a burst of 2,500 trades a second and 93,000 other orders, with the exchange's leader killed | Held. The slowest took 0.2 s. The machine was too busy to judge throughput |
| The Python client repeats safely, and its streams miss nothing | 1,057 rounds through CCXT, three streams through six crashes, and the example bot | Held |
| The page acts once, and says when it is stale | Double clicks, reloads, mistyped amounts, a paused and a killed daemon, and paused sequencers, in Chromium | Held |
| Nothing private is readable at rest | A search of the nodes' disks and logs, wallets' folders, a backup and an export for planted amounts and phrases | Held |
| Groups grow and shrink while they trade | Sequencers and ledger went from three to five and back, with leaders and commands killed. Three keys were replaced, and every node restarted | Held |
| A backup keeps all that was acknowledged | Eight killed backups, then a restore from the keys alone. Another went to new addresses with a later export. Each of its four files was also damaged and cut short | Held |
| A cluster and wallets of 0.4.0 upgrade by the changelog | Open orders, quotes, an offer, market rules and killed commands were carried across | The data held. A step hung: find 4 |

### What it found

| Find | What happened |
|---|---|
| 1 | When a daemon signed a quote anew, other traders' stops fired on the next price in the book. A maker raised its bid from 2,000 to 2,001, and a stop at 1,900 sold at 1,500. Renewing, growing or refilling the quote did the same, with no fault. So did a failover after which the maker's daemon was 2 s late. |
| 2 | A call of `/cancel-after` that waited through an outage longer than its timer got status 200, although no timer was left running. The bot's next quote then outlived the bot. |
| 3 | When two folders of one phrase paid an invoice at once, one was refused in 5 of 25 races. Once it was told that someone else had paid. |
| 4 | `veil cluster up` did not return in 300 s on a cluster of 0.4.0 that had a maker. It waited for the maker, which waited for the upgrade's next step. |
| 5 | In 3 of about 55 tries, the rerun of a killed `mandate` was `done`, but its order was `cancelled`. |

### Checked again at 84013e33

- The main check held, with 3,018 actions, 14 faults of nodes and 35 of daemons. So did both restores, the search for planted values, the upgrade's data, the page and the Python client. Resizing and the overload were not played again.
- Find 3 was fixed. Finds 1, 2, 4 and 5 happened again.
- Other changes held too. A new payee traded and withdrew, a bot took its mandate's price back from a second holder, quotes that were sent to a starting daemon stayed, and a signed backup could be read after the data key was replaced.
- `tests/promises` kept 20 of its 22 checks, with the machine's load average between 131 and 235. Outside the faults, 3.5% of trades were refused because proofs were waiting. The order that was to sweep the book was refused too, so the book's order was not checked.
  The judge then crashed on that missing sweep, and the record was judged without its test of spoiled records.

The fixes for finds 1, 2, 4 and 5 came after 84013e33, and so did changes to the leader's rounds and to what a gateway refuses after a rebuild. The checker's scripts for those four finds were played again on 4d540862, and all passed. **The rest of its record was not played on that build.**

### Runs that were starved

The cluster had four cores, which it shared with compilers. Provers yield to all other work, so in the first two runs they hardly ran. One of these was the run of `tests/promises`, which therefore failed.
Both clusters began to refuse trades, and settled every receipt that was looked up, but over a thousand were late in each. [The limits](../docs/limits.md#receipts) allow that when provers lose over half their speed.
Later runs gave the provers ordinary priority, and no batch that they audited was late.

### What was not checked

- It did not check speed, cost, 200 million nullifiers or the calibrated cost of a proof. Blocks took 1 to 6 s, and proofs had no added cost.
- It did not cut power or links, fill or damage a node's disk, move a clock, or use several machines. No outage lasted three minutes.
- It tried no dishonest node, forged proof or backup, freeze or challenge. The auditor is the project's own.
- It checked privacy only by the search for planted values.
- It did not try S3, systemd, installing, a rolling upgrade between two releases, or an upgrade from before 0.4.0.

## Earlier releases

A model listed the promises from the manual at beddc04, and numbered them by topic. This table says which of them a model that had not written the code then tried on real
processes, at 6b8ffdc or 8d084e2. Loads were at most a few hundred trades a second on one machine. CI's own tests are not counted here. Each find has its file in [bugs](bugs).

| Promises | About | How | Result |
|---|---|---|---|
| B1, B2, B4, B6, B18, R1 to R6, R8, S2, I5 | Receipts settle once and in time | Eight recorded runs, 26,000 actions and 350 faults, held against the ledger's export. Faults included power loss that drops unsynced data | Held |
| R7, R10, R12, S3, O3 | One fault stops nobody | Kills, pauses, hung disks, one-way cuts and lost packets | 12 finds |
| B3, R11, S4, O8 | Trades are refused in doubt | Paused provers, a stalled ledger, a hung builder and a short disk | Held, but receipts went on for 30 blocks with the only builder's disk hung |
| B5, B7, B8, P2, S1, S9 | No minting or leak, and recovery by phrase | One recorded run of wallets, with 12,300 receipts | Held |
| W1, W2, W5, W13, W16 to W19 | Money moves once, and books add up | Four devices, random commands, kills and reorganizations | 2 finds, in request ids across folders |
| W3, W4, W12, E4, E5 | Outcomes and cancels are true | Relays that cut, delay or lie, with 1,200 commands, and 105 replacements under takers | 5 finds |
| W6, W7, W10, A4 | Input and output | Phrases, amounts, dates and files as people type them | Held |
| A7, A8, A11, E7, E9 | The record of fills, and a daemon's crash | Three daemons and 10,868 fills, with kills, pauses and a rebuild | 2 finds |
| E8 | An exchange keeps to what was signed | Mock exchanges that lie | 5 finds |
| X1, X3 to X5, X7, P6 | Exits and challenges | A freeze, killed exits on two devices, `--auditor`, and `challenge` after a rebuild | 1 find |
| O5 to O7, O9 | Backups, rebuilds and cold archives | Random restores, wipes and power cuts in groups of 3 and 5 | 3 finds. A backup that lacks only unsealed receipts is not noticed |
| O2, O4, K12 | Adding, moving and removing nodes | 40 moves under partitions | 2 finds |
| K3, K5 to K8 | Decrees and keys | Each rotation plain, killed and with a node down | 1 find |
| O10, I3 | Upgrades | From 0.3.0 and beddc04, with orders, receipts and exits in flight | 1 find |
| O11, S10, S12, M1, M3, M5 | Load, audit and status | Valid chains only, and each of 15 nodes paused | Held. A paused prover shows as up |

Three more such models tried these at d7a9588, and others then tried the changes that followed.

| Promises | About | How | Result |
|---|---|---|---|
| B2, B4 to B6, B8, B18, R1 to R6, R8, R12, S2, S3 | Receipts settle once and in time | Two recorded runs with faults and 20,304 raw actions. Those were matched with the export only by count and by the escrow's sum | Held |
| R10, X9 | Long outages | Two real outages of 615 s, and one that froze the rollup | 1 find. Reopening took 15 blocks, against R12 |
| R15 | Slow links | 0.5 Mbit/s for the sequencers, and for the ledger's replicas | 2 finds, at the ledger |
| S6, S7, L1, L2, S10, S11, and S8 and B13 in part | Bad input | 134 actions with edge values against a model of the rules, and about 7,000 bad reads, calls, actions and exports | Held |
| S13, X7, X8 | Challenges | Kept, broken, repeated and forged receipts | 1 find |
| E1 to E3, E6, E7, E10, E11, E14, W8, W9, W11, W14, W19 | Matching, leases and fees | Three recorded loads on three daemons, and directed cases with kills and pauses | Held |
| A1 to A11, A13, L7, W3, W5 | The daemon | Its answers against `/openapi.json`, 4,096 quotes through a failover, and its guards. The feed's cut-off was not tried | 5 finds |
| O2 to O7, O9, O10, K2 to K8, K12, I3, I7, L8 | The operator's procedures | 75 random steps, 18 rebuilds, 11 rotations under load and two upgrades. Two runs ended early on a starved machine | 5 finds |
| M1 to M4, I5 | Status and damage | Missing keys, removed nodes and flipped bits | 4 finds |
| O12, P2, P3 | Saved files, and planted values | Hosts files and a trace as people save them, and a search of all files and logs | Held |

Three more tried these at 4594b78. Another tried the fix of the provers' pace, and broke it once.

| Promises | About | How | Result |
|---|---|---|---|
| B1, B2, B4 to B8, B18, R1 to R6, S1 to S3, S8, S9, K3, K4, K7, P2, L5 | Receipts settle once and in time | Four recorded runs with 16,616 receipts, each matched with the export by nullifier, commitment and position. The checker caught seven planted defects | Held |
| P3, P4, K13, R12 | Stolen and replaced keys, and reopening | Every call with each node's certificate and with none, a mock prover and builder, and long stalls | 5 finds |
| A3, A4, A6 to A8, A11, E4, E5, E7, E13, W1, W2, W10, W13, W16, W17, W19, X1, X2 | Quotes, replacements and books on several devices | Seven recorded loads with 4,100 fills under kills and pauses, and directed cases with lost packets and a full disk | 9 finds |
| O2 to O7, O10, O11, K3, K5, K7, K8, K12, I3, M3, R7, S11 | The operator's procedures | Four random runs of rotations, moves, restores and rebuilds under trading, two upgrades, and 771 flipped bits in an export | 7 finds, all at the exchange |

Four more tried those fixes and these promises at 6509d22. Three others then tried the changes that followed, and found seven regressions and two gaps. One change was undone, one regression is open, and the rest were mended.
The mends have their own tests and CI, and no other model has attacked them. Nor was a record of clients' requests checked independently after them.

| Promises | About | How | Result |
|---|---|---|---|
| B1, B4, B6, R1 to R4, R8, R12, S1, O6 | Receipts settle once and in time | Four recorded runs with 152 faults, 51,066 receipts and 23,000 look-ups, held against the export. A fifth stalled and was not judged, after a power cut that followed a restore with no `sync` | The runs held. Directed cases made 4 finds |
| A3 to A8, A10 to A12, E5 | The daemon | Eight recorded loads with 7,374 fills and 6,720 calls under faults, and directed cases | 8 finds. One more load had two fills after a confirmed change, which fits one of them, and four loads after its fix had none |
| W2, E4, E5 | Orders and offers on two devices | Five random runs with 5,260 commands, 1,281 of them killed, and directed cases | 10 finds |
| O3 to O7, K7, K8, E5, E6, E10, M3 | The operator's procedures | 99 random steps under trading, and 29 rounds of wipes and old backups | 7 finds, all at the exchange. Once a gateway that was paused across a rebuild had exited with no log line, and seven tries did not repeat that |

Nothing of that kind checked the rest, or only by reading:

| Promises | About |
|---|---|
| B9, P1, P5, P7 to P10 | Privacy beyond the search for planted values |
| B10, B11, B14, B16, B17, R13, R14, S5, W20 | Scale, cost and a gateway's overload |
| B12, B15, X6, X10 | The ledger's replication, and floods of exits |
| K1, K9 to K11 | Stolen keys |
| R9, W15 | Gateways that are silent or lie about balances |
| E12, A12 | The exchange's raw stream, and switches against waiting calls |
| O1, M6, L3, L4, L6, I1, I2, I4, I6, I8 | Alerts, limits and installing |
