# Journal

Each entry records one design decision: the problem, the options, what failed and why one was chosen. Entries are never pruned, so
an older one may describe code that has since been replaced, in whole or in part. Its successor is then named here. The [manual](../README.md#documentation)
describes the product as it is.

*Measured* means that at least two options were built and timed or counted. *Partly* means that the chosen design was measured and the
others were weighed on paper. *Reasoned* means that the choice was made by argument. Reviews are by language models, and are no audit.

## Open

### Wrong answers, losses and leaks

- A ledger replica can match a wallet's batches by time, because the operator fetches them by number for its look-ups ([builder-role](builder-role.md)).
- A receipt key that is spent and then replaced is believed for 50 more blocks with no cover, and a replaced one can state an old height on an idle chain. A chain that has been idle since its
  upgrade takes one batch with no endorsement ([stolen-keys](stolen-keys.md), [short-legs-review](short-legs-review.md)). With no separate builders, one machine holds both keys.
- A quoting wallet's exit can take three exit delays ([bounded-exits](bounded-exits.md)). `exit` pays the wallet's first account, and does not try a withdrawal first.
- `restore` can show a lying gateway's balance, though never as up to date. An offer that a higher fee has ended can be taken if the fee falls again.
- A fill that a dead daemon missed is dated up to 12 blocks early, so `tests/promises` fails its check of times ([independent-check](independent-check.md)). `GET /orders?all=true` leaves quotes out.
- A backup from before `cluster rebuild` could outvote the rebuilt group ([rebuilding-sequencers](rebuilding-sequencers.md)).
- `cluster init` serves metrics, with live counts of trades, on all interfaces.

### Speed

- A second of 150,000 trades waits 500 to 900 ms or is partly refused, where the aim is 100 ms. At 5,000 a second, p99 is 33 ms and the aim 15 ([fifty-thousand](fifty-thousand.md)).
- At 50,000 a second the wait for finality grew after seven minutes, and a restarted sequencer took up to 43 s, where the aim is 20. Builders need a run on disks that hold their files.
- A wiped builder takes over four minutes, and derives its tree again each time that the ledger has moved on. Wiping every builder has not been timed at size, nor has a ledger replica's start.
- A trade costs gateways and sequencers 1 to 12% more CPU than in 0.3.0 ([short-legs](short-legs.md)). The audit checks 67,000 to 93,000 trades a second, where the aim is 100,000.
- The exchange is no faster: the daemon sends 12 to 28 immediate orders a second, and the load tool still has trading engines of its own ([exchange-speed](exchange-speed.md)).
- `restore` still takes a round trip for each direct swap. The proceeds of a quote are locked until it ends.

### Checks and the release

- About 600 simulator seeds have run, over several builds, of the 10,000 that are wanted. Power cuts on real machines, and an upgrade on several, have not been repeated.
- Some checks are looser than in 0.3.0, above all the gateway's waits in an overload ([changed-tests-review](changed-tests-review.md)). Other devices' withdrawal times are no longer compared, and
  the builder's bound on memory has no test. The quick fault schedules fill 32 cores, and fail if anything else runs beside them.
- The signature scheme has had one short reading by a model. Its 100 proven bits rest on a recent theorem, with under a bit to spare ([proven-security](proven-security.md)).
- The tree has grown from 108,000 lines to 130,000, and `docs/spec` to 28,000 words. The nodes' shutdown order and the query clients are still repeated, and import cycles have not been counted again.
- 0.4.0 is not released: it has no fixtures, and `cargo install` and the archive have not been tried. Security advisories have not been checked.

## Protocol and proofs

| Entry | Question | Decision | Basis | Successor |
|---|---|---|---|---|
| [schemes](schemes.md) | Which commitments, nullifiers and aggregation? | Hash commitments, an indexed tree and STARKs | Reasoned | [short-legs](short-legs.md) |
| [nullifier-is-the-key](nullifier-is-the-key.md) | What names a spent note? | A hash of its one-time key | Reasoned | |
| [note-slots](note-slots.md) | How many balances does a note hold? | Eight | Measured | |
| [private-circuit](private-circuit.md) | How are 4,000 legs proven in secret? | One hiding STARK | Partly | [signature-circuit](signature-circuit.md) |
| [nullifier-circuit](nullifier-circuit.md) | How are 4,000 insertions proven? | A second STARK, with no hiding | Partly | |
| [proof-parameters](proof-parameters.md) | Which blow-up, queries and grinding? | The fewest bytes at 100 conjectured bits | Measured | [proven-security](proven-security.md) |
| [group-proofs](group-proofs.md) | How do proofs get shorter? | One proof for the queries of many batches | Measured | [proven-security](proven-security.md) |
| [short-legs](short-legs.md) | How does a trade post fewer bytes? | Notes get Schnorr keys, which the proof checks | Partly | |
| [signature-circuit](signature-circuit.md) | How does a proof check 4,000 signatures? | On a curve over the proof's own field | Measured | |
| [proven-security](proven-security.md) | What do 100 proven bits cost? | CPU time that was only top-up, and smaller groups | Measured | |

## The ledger's rules

| Entry | Question | Decision | Basis | Successor |
|---|---|---|---|---|
| [binding-receipts](binding-receipts.md) | How is a receipt judged, and lateness priced? | By the note tree, and by the block | Reasoned | [stolen-keys](stolen-keys.md) |
| [bounded-exits](bounded-exits.md) | How does an exit outrun signed orders? | Keys are revoked in advance | Reasoned | |
| [governance](governance.md) | How does a running chain change? | A charter, under two of three keys | Reasoned | |
| [stolen-keys](stolen-keys.md) | What can one stolen key cost? | A quarter of the bond, and never a fork | Reasoned | |

## Receipts

| Entry | Question | Decision | Basis | Successor |
|---|---|---|---|---|
| [sequencer](sequencer.md) | What must a receipt wait for? | Only the double-spend check and a quorum's sync | Partly | [core](core.md), [builder-role](builder-role.md) |
| [final-refusals](final-refusals.md) | How is a refusal made final? | The log records refused resends | Reasoned | |
| [receipt-tail](receipt-tail.md) | Why did receipts stall? | Freed memory is kept, and snapshots are paced | Measured | |
| [overload](overload.md) | How is excess load shed? | Early, and at all gateways together | Partly | [core](core.md), [gateway-credit](gateway-credit.md) |
| [core](core.md) | How is the path made fast and replayable? | One core thread, credit and parcels | Measured | [gateway-credit](gateway-credit.md), [busy-seconds](busy-seconds.md) |
| [gateway-credit](gateway-credit.md) | Can fewer limits handle overload? | Each gateway works out its own credit | Measured | |
| [busy-seconds](busy-seconds.md) | What limits a busy second? | The core's thread, so signing stays on the leader | Measured | |
| [slow-links](slow-links.md) | How is a slow peer told from a dead one? | By the bytes that arrive | Partly | |
| [client-memory](client-memory.md) | What may a client make a node hold? | A share, counted in one place | Reasoned | |

## Building and settling

| Entry | Question | Decision | Basis | Successor |
|---|---|---|---|---|
| [admission](admission.md) | When is a trade refused? | When measured rates would make it late | Partly | |
| [builder](builder.md) | How are batches built faster? | In parallel, behind the receipt path | Measured | [builder-role](builder-role.md), [builder-speed](builder-speed.md) |
| [builder-role](builder-role.md) | How does building keep up under load? | It gets machines of its own | Partly | |
| [builder-recovery](builder-recovery.md) | How does a builder get its trees back? | From the ledger alone, with a whole note tree | Partly | |
| [builder-speed](builder-speed.md) | Can a batch be built in 20 ms? | Yes, with less on the path that each batch waits for | Measured | |
| [settling-in-groups](settling-in-groups.md) | When does a group close? | When it is full, or would miss a block | Partly | [builder-role](builder-role.md) |
| [note-tree](note-tree.md) | How much of the note tree is kept? | Only the live notes' paths | Measured | [builder-recovery](builder-recovery.md) |
| [nullifier-store](nullifier-store.md) | Where do 200 million nullifiers live? | In paged files | Measured | [nullifiers-beyond-memory](nullifiers-beyond-memory.md) |
| [nullifiers-beyond-memory](nullifiers-beyond-memory.md) | And a billion, in 8 GiB? | Sorted runs, a sweep and checkpoints | Measured | [spent-set-without-a-tree](spent-set-without-a-tree.md) |
| [spent-set-without-a-tree](spent-set-without-a-tree.md) | What must a sequencer keep of the nullifiers? | Keys and an index, under a hash of their checksums | Partly | |
| [rebuilding-sequencers](rebuilding-sequencers.md) | Can a chain outlast all its sequencers' disks? | They go on from the ledger | Reasoned | |

## Replicas and the ledger node

| Entry | Question | Decision | Basis | Successor |
|---|---|---|---|---|
| [replication](replication.md) | Which replicated log? | openraft | Partly | [log-and-failover](log-and-failover.md) |
| [log-and-failover](log-and-failover.md) | How does a slow disk or a dead leader cost less? | A log of our own, and a quick takeover | Partly | [slow-leaders](slow-leaders.md) |
| [safe-rejoin](safe-rejoin.md) | How does an empty or old disk rejoin? | It catches up before it votes | Reasoned | [coming-back](coming-back.md) |
| [coming-back](coming-back.md) | How does a replica return at peak load? | It votes while it replays, and copies long files first | Reasoned | |
| [slow-leaders](slow-leaders.md) | When does a slow or silent leader go? | By the delay that it adds, and within its lease | Partly | |
| [moving-replicas](moving-replicas.md) | How does a replica change its address? | The group tells its clients | Reasoned | [whose-data](whose-data.md) |
| [ledger](ledger.md) | How is the base ledger built? | Transactions in the log, and blocks as small entries | Partly | |
| [moving-the-archive](moving-the-archive.md) | How does the archive outgrow a disk? | Old parts move, and leave holes | Reasoned | [whose-data](whose-data.md) |
| [whose-data](whose-data.md) | What keeps a node off another's files? | Each directory names its owner | Reasoned | |

## Wallets and exchanges

| Entry | Question | Decision | Basis | Successor |
|---|---|---|---|---|
| [wallet](wallet.md) | How does one library serve bots and people? | A purse that runs ahead, and a directory that never undoes | Partly | [intents](intents.md) |
| [intents](intents.md) | How does a command take effect once? | It is saved as an intent first | Reasoned | [true-refusals](true-refusals.md) |
| [true-refusals](true-refusals.md) | Can a lying gateway make a wallet pay twice? | No: the note is spent before a refusal is reported | Reasoned | |
| [checked-input](checked-input.md) | How are typing mistakes caught? | Checksummed accounts, and a careful prompt | Reasoned | |
| [history-and-fresh-accounts](history-and-fresh-accounts.md) | What does a trader need for taxes and privacy? | Times from the ledger, and a fresh account for each payout | Reasoned | |
| [recovery](recovery.md) | How does an owner find its notes? | By following its keys | Partly | [light-wallets](light-wallets.md) |
| [light-wallets](light-wallets.md) | How does it do so without reading every trade? | From excerpts that it checks | Measured | |
| [cheap-trades](cheap-trades.md) | What does a trade cost a wallet? | A faster curve library, and keys made ahead | Measured | |
| [exchange](exchange.md) | How does one order fill many times? | It is a chain of signed links | Partly | [replicated-exchange](replicated-exchange.md) |
| [replicated-exchange](replicated-exchange.md) | How does a book survive a lost disk? | It is replicated, as the sequencer is | Reasoned | |
| [requotes](requotes.md) | How are requotes made cheap? | A price moves within what was signed | Partly | [leases](leases.md) |
| [desk](desk.md) | How does a bot quote 2,000 times a second? | Through a quoter beside the wallet | Partly | [fill-record](fill-record.md) |
| [leases](leases.md) | How does cancel on disconnect fail safe? | It is a lease | Reasoned | |
| [fill-record](fill-record.md) | How does a bot miss no fill? | The daemon keeps a numbered log | Reasoned | |
| [market-rules](market-rules.md) | What stops dust and a book filled for free? | Ticks, least values and shorter chains | Reasoned | |

## Operating, testing and measuring

| Entry | Question | Decision | Basis | Successor |
|---|---|---|---|---|
| [monitoring](monitoring.md) | How is a cluster watched? | Metrics read at the scrape, and a page on each gateway | Partly | [true-status](true-status.md) |
| [true-status](true-status.md) | Who says that a batch was late? | The ledger | Reasoned | |
| [crate-boundaries](crate-boundaries.md) | What does each program compile? | Clients leave out the prover | Reasoned | |
| [fault-testing](fault-testing.md) | How are the promises checked under faults? | Real processes, and a record that is judged afterwards | Partly | |
| [simulator](simulator.md) | How does a failure replay? | The real nodes run on virtual time | Reasoned | |
| [load-tool](load-tool.md) | How does the load go on through refusals? | Doomed trades are undone at once | Measured | |
| [baseline](baseline.md) | What did the first whole version do? | None: it is the point of comparison | Measured | [speed-on-one-machine](speed-on-one-machine.md) |
| [speed-on-one-machine](speed-on-one-machine.md) | Where does proving spend its time? | BLAKE3 in place of Keccak | Measured | [proven-security](proven-security.md) |
| [scale](scale.md) | What limited the first large runs? | The load tool, and then snapshots | Measured | [fifty-thousand](fifty-thousand.md) |
| [earlier-figures](earlier-figures.md) | What did releases 0.2.0 and 0.3.0 measure? | | Measured | [fifty-thousand](fifty-thousand.md) |
| [fifty-thousand](fifty-thousand.md) | What limits 30,000 and 50,000 trades a second? | The builders' checks of proofs, and then the sequencers' cores in a busy second | Measured | |
| [exchange-speed](exchange-speed.md) | How fast is an exchange, and what slows an immediate order? | Fewer links, and signatures checked together | Measured | |

## Reviews

| Entry | Covers |
|---|---|
| [soundness-review](soundness-review.md) | The protocol, the circuits and the first rules |
| [safety-checks](safety-checks.md) | Vectors, forged batches and the search for leaks |
| [library-review](library-review.md) | The nodes against their libraries |
| [group-proofs-review](group-proofs-review.md) | The group proofs |
| [rules-review](rules-review.md) | The second rules |
| [short-legs-review](short-legs-review.md) | Short legs and the third rules |
| [changed-tests-review](changed-tests-review.md) | The tests that changed after 0.3.0 |
| [independent-check](independent-check.md) | Every promise, from outside, while nodes fail |
