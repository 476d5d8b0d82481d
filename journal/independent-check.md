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

- A frozen daemon dates a fill by when it thaws, here up to 8 s late. [The wallet](../docs/wallet.md#history) says within 5 s for a served directory.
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

## Not covered

- Peak load, an aged chain, the calibrated proof cost, real networks and systemd.
- Partitions, power cuts, full or old disks, clock jumps, lost provers, the loss of a majority, and two node faults at once.
- Dishonest nodes, forced exits, challenges, `cluster rebuild`, upgrades, and keys other than the receipt key.
- The switches `cancel-after` and `expires`. An order that was sent within the 5 s is not held to when it filled.
- A verifier of its own. Proofs, nullifiers and finality are taken from `veil audit`, `veil receipt` and `veil ledger status`.
- Nodes' data files, metrics and traffic were not searched for planted values. The FEE balance is checked against the restored history's own count of actions.
- Only every 20th receipt and five traders of the load are checked apart from `veil load` itself.
