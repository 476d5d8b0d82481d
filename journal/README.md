# Journal

Each entry records one design decision: the problem, the options, what failed and why one was chosen. Entries are never pruned, so
an older one may describe code that has since been replaced, in whole or in part. Its successor is then named here. The [manual](../docs/README.md)
describes the product as it is.

*Measured* means that at least two options were built and timed or counted. *Partly* means that the chosen design was measured and the
others were weighed on paper. *Reasoned* means that the choice was made by argument. Reviews are by language models, and are no audit.

The manual's [known issues](../docs/known-issues.md) list the open bugs. [bugs](bugs) has the files of single bugs, and
[leads](leads) says what became of each suspicion, with [one table](leads/after-0.5.0.md) for those of release 0.5.0.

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
| [verifying-speed](verifying-speed.md) | How are 100,000 trades verified in a second? | A replay does not wait for each proof. The aim is missed | Partly | |
| [fifth-rules](fifth-rules.md) | How does one signature fill many times? | Each fill checks it again in private, and an owner can close the line | Partly | |
| [sixth-rules](sixth-rules.md) | What keeps a signature from giving more than its owner meant? | It covers the note's commitment, and so its balances | Reasoned | |
| [fifth-rules-circuit](fifth-rules-circuit.md) | How does the proof hide signatures and standing orders? | Their tables move into the hiding STARK | Partly | [short-masks](short-masks.md) |
| [short-masks](short-masks.md) | How does that fit the budget? | Masks of 256 coefficients | Measured | |

## The new order path

| Entry | Question | Decision | Basis | Successor |
|---|---|---|---|---|
| [order-table](order-table.md) | Who owns an order? | A table in the sequencers' log | Measured | |
| [order-book](order-book.md) | When does an exchange match? | At once, if no verdict can change the result | Partly | |
| [absences](absences.md) | What happens when the best order is briefly off the book? | Takers and stops wait for it, within bounds | Reasoned | [quote-stays-on-book](quote-stays-on-book.md), [stops-in-a-thin-book](stops-in-a-thin-book.md) |
| [fills-of-a-setting](fills-of-a-setting.md) | Which setting does a quote's fill belong to? | The answer to a setting waits for the earlier matches | Reasoned | |
| [table-levels](table-levels.md) | How do the table's rules change in a rolling upgrade? | The format level is an input in the log | Reasoned | [one-mode](one-mode.md) |
| [order-desk](order-desk.md) | How does a wallet run all its orders and notes? | One engine, without I/O | Partly | |
| [table-in-pieces](table-in-pieces.md) | How does a snapshot hold a table of gigabytes? | In pieces of 1 MiB, each sealed with the end of the one before | Reasoned | |
| [table-in-the-sequencers](table-in-the-sequencers.md) | How does the table run in a sequencer? | On the core's thread, with a second copy for snapshots | Reasoned | [A frozen table](../docs/internals/sequencer.md) replaced the second copy |
| [diskless-exchange](diskless-exchange.md) | What is left of an exchange's node? | A book that follows the log | Reasoned | |
| [failover-at-the-peak](failover-at-the-peak.md) | How does the loss of a leader cost an exchange less? | Its term outlasts the sequencers' leader, and a standby is ready | Partly | |
| [exchange-directory](exchange-directory.md) | How do sequencers and wallets know the exchanges? | From a directory in the log | Reasoned | |
| [order-host](order-host.md) | Who runs a folder's desk? | One process, which the others call | Reasoned | |
| [wallet-and-desk](wallet-and-desk.md) | How do offers, withdrawals and exits share the notes? | They borrow them from the desk | Reasoned | |
| [order-commands](order-commands.md) | How do commands and the daemon use the desk? | Through one handle | Reasoned | |
| [catching-up-on-fills](catching-up-on-fills.md) | How does a wallet catch up on many fills? | In pages that grow | Reasoned | |
| [load-through-desks](load-through-desks.md) | How do the load tool and the fault harness trade? | Through real desks | Reasoned | |
| [breaks](breaks.md) | When must resting orders be suspended? | Whenever no majority kept running | Reasoned | [eras](eras.md) |
| [order-log-speed](order-log-speed.md) | How many fills do the sequencers carry? | Hashes in vector lanes, and entries that do not bunch | Measured | |
| [exchange-speed](exchange-speed.md) | How fast is the exchange that only matches? | | Measured | |
| [daemon-speed](daemon-speed.md) | How does one daemon make thousands of orders a second? | Its desk's thread only decides, and reads come from memory | Measured | |
| [moves-for-orders](moves-for-orders.md) | Why does a trade need moves? | Desks reuse and split notes ahead | Measured | |
| [leader-intake](leader-intake.md) | How does the sequencers' leader spend less on each order? | It checks and logs in rounds of 2 ms, and shares read barriers | Measured | |
| [leader-waits](leader-waits.md) | Why do orders wait for a leader that has idle cores? | Lists share entries, a round is checked on several cores, and the window is wider | Measured | |
| [leader-offloading](leader-offloading.md) | Should the sequencers' leader use its followers' cores? | No. It saved cores, but made waits longer and trusted one follower's word | Measured | |
| [load-at-scale](load-at-scale.md) | How does the load reach 400,000 traders? | Cheaper desks, and runs in shares | Measured | |
| [eras](eras.md) | What keeps a cancel or a refusal from being undone by a restore? | Each action names its era, and only an owner resumes an order | Reasoned | |
| [dated-request-ids](dated-request-ids.md) | How is a forgotten request id told from a new one? | By its date, against the horizon of the log | Reasoned | |
| [token-limits-and-repeats](token-limits-and-repeats.md) | What does an order beyond its token's volume say, if another folder may have placed it? | Its id is barred, unless it is a first attempt | Reasoned | |
| [late-sweeps](late-sweeps.md) | What becomes of a cancel of all that outlives its command in an outage? | The log takes it once, however late, unless it would end a later order | Reasoned | |
| [listing-moves](listing-moves.md) | How does an answer list all moves of its order? | A move waits for its record, and a warning names one that is late | Reasoned | |
| [sealed-orders](sealed-orders.md) | What must an exchange see of an order? | Only its ticket, so a deposit needs no move | Partly | |
| [keys-for-each-exchange](keys-for-each-exchange.md) | How could exchanges be kept from linking a trader? | An alias for each exchange, which the table resolves. It is not built | Reasoned | |
| [whole-notes](whole-notes.md) | Must every resting order be split off? | Not a wallet's only one, if it ends within a minute | Partly | |
| [busy-maker](busy-maker.md) | Why did a busy maker fall behind, and what fills a daemon's memory? | A backlog is served largest first, and gets its notes in one round trip. Locked pages cannot be given back | Measured | |
| [choice-of-notes](choice-of-notes.md) | How does a busy wallet choose its notes? | An immediate order takes the smallest that fits, and others pass it while it waits | Measured | |
| [slowest-trades](slowest-trades.md) | What do the slowest 1% of trades wait for? | Mostly their own notes, so a desk now makes more for a steady stream too | On one machine | |
| [one-pass](one-pass.md) | How does a trade take only one pass through the log? | A `Set` follows its `Open`, extensions share a message, and a new id needs no first round | Measured | |
| [rehearsing-moves](rehearsing-moves.md) | How does an order avoid paying for moves that lead nowhere? | The desk rehearses the plan first | Reasoned | |
| [stops-in-a-thin-book](stops-in-a-thin-book.md) | When may a stop fire in a book that is refilling? | Once makers have had time to return | Reasoned | |
| [quote-stays-on-book](quote-stays-on-book.md) | Where is a quote while it is signed anew? | On the book, at its old price | Measured | |
| [clock-going-back](clock-going-back.md) | How does a wallet follow a log whose clock a rebuild has taken back? | A reply to its own request names the current era | Reasoned | |
| [failed-orders](failed-orders.md) | When may an order that meets an overload be `failed`? | Only if its request id is known to be new | Reasoned | |
| [steady-clock](steady-clock.md) | What does a replica do when its clock steps? | It counts on by the uptime | Reasoned | |
| [dates-of-calls](dates-of-calls.md) | What date does a call get? | That of its arrival, by bounds on the log's clock | Reasoned | |
| [unjudged-fills](unjudged-fills.md) | What may depend on a fill that the log has yet to judge? | No price, trigger or answer | Reasoned | |

## The ledger's rules

| Entry | Question | Decision | Basis | Successor |
|---|---|---|---|---|
| [binding-receipts](binding-receipts.md) | How is a receipt judged, and lateness priced? | By the note tree, and by the block | Reasoned | [stolen-keys](stolen-keys.md) |
| [bounded-exits](bounded-exits.md) | How does an exit outrun signed orders? | Keys are revoked in advance | Reasoned | |
| [governance](governance.md) | How does a running chain change? | A charter, under two of three keys | Reasoned | |
| [stolen-keys](stolen-keys.md) | What can one stolen key cost? | A quarter of the bond, and never a fork | Reasoned | |
| [fourth-rules](fourth-rules.md) | Where do fixes of the ledger's rules go? | Into one new version, which a decree starts | Reasoned | |
| [nonce-floor](nonce-floor.md) | What keeps a refused transaction from being paid after a restore? | A floor under all nonces | Reasoned | |

## Receipts

| Entry | Question | Decision | Basis | Successor |
|---|---|---|---|---|
| [sequencer](sequencer.md) | What must a receipt wait for? | Only the double-spend check and a quorum's sync | Partly | [core](core.md), [builder-role](builder-role.md) |
| [final-refusals](final-refusals.md) | How is a refusal made final? | The log records refused resends | Reasoned | [eras](eras.md) |
| [receipt-tail](receipt-tail.md) | Why did receipts stall? | Freed memory is kept, and snapshots are paced | Measured | |
| [overload](overload.md) | How is excess load shed? | Early, and at all gateways together | Partly | [core](core.md), [gateway-credit](gateway-credit.md) |
| [core](core.md) | How is the path made fast and replayable? | One core thread, credit and parcels | Measured | [gateway-credit](gateway-credit.md), [busy-seconds](busy-seconds.md) |
| [gateway-credit](gateway-credit.md) | Can fewer limits handle overload? | Each gateway works out its own credit | Measured | |
| [busy-seconds](busy-seconds.md) | What limits a busy second? | The core's thread, so signing stays on the leader | Measured | [cheaper-receipts](cheaper-receipts.md) |
| [cheaper-receipts](cheaper-receipts.md) | How does a busy second cost less? | Tables that one read searches, and storing waits | Measured | |
| [slow-links](slow-links.md) | How is a slow peer told from a dead one? | By the bytes that arrive | Partly | |
| [client-memory](client-memory.md) | What may a client make a node hold? | A share, counted in one place | Reasoned | |

## Building and settling

| Entry | Question | Decision | Basis | Successor |
|---|---|---|---|---|
| [admission](admission.md) | When is a trade refused? | When measured rates would make it late | Partly | [untimed-capacity](untimed-capacity.md) |
| [builder](builder.md) | How are batches built faster? | In parallel, behind the receipt path | Measured | [builder-role](builder-role.md), [builder-speed](builder-speed.md) |
| [builder-role](builder-role.md) | How does building keep up under load? | It gets machines of its own | Partly | |
| [builder-recovery](builder-recovery.md) | How does a builder get its trees back? | From the ledger alone, with a whole note tree | Partly | |
| [builder-speed](builder-speed.md) | Can a batch be built in 20 ms? | Yes, with less on the path that each batch waits for | Measured | |
| [builders-at-peak](builders-at-peak.md) | How do builders and returning replicas keep up at 50,000? | Builders relay batches, and a follower keeps its parcels | Measured | |
| [settling-in-groups](settling-in-groups.md) | When does a group close? | When it is full, or would miss a block | Partly | [builder-role](builder-role.md) |
| [note-tree](note-tree.md) | How much of the note tree is kept? | Only the live notes' paths | Measured | [builder-recovery](builder-recovery.md) |
| [nullifier-store](nullifier-store.md) | Where do 200 million nullifiers live? | In paged files | Measured | [nullifiers-beyond-memory](nullifiers-beyond-memory.md) |
| [nullifiers-beyond-memory](nullifiers-beyond-memory.md) | And a billion, in 8 GiB? | Sorted runs, a sweep and checkpoints | Measured | [spent-set-without-a-tree](spent-set-without-a-tree.md) |
| [spent-set-without-a-tree](spent-set-without-a-tree.md) | What must a sequencer keep of the nullifiers? | Keys and an index, under a hash of their checksums | Partly | |
| [rebuilding-sequencers](rebuilding-sequencers.md) | Can a chain outlast all its sequencers' disks? | They go on from the ledger | Reasoned | |
| [untimed-capacity](untimed-capacity.md) | How much is promised against provers and links that nobody has timed? | A short queue | Partly | |
| [small-batches-on-busy-provers](small-batches-on-busy-provers.md) | When is a batch sealed while the provers are busy? | When it would otherwise have got a prover | Partly | |

## Replicas and the ledger node

| Entry | Question | Decision | Basis | Successor |
|---|---|---|---|---|
| [replication](replication.md) | Which replicated log? | openraft | Partly | [log-and-failover](log-and-failover.md) |
| [log-and-failover](log-and-failover.md) | How does a slow disk or a dead leader cost less? | A log of our own, and a quick takeover | Partly | [slow-leaders](slow-leaders.md), [one-sync](one-sync.md) |
| [safe-rejoin](safe-rejoin.md) | How does an empty or old disk rejoin? | It catches up before it votes | Reasoned | [coming-back](coming-back.md), [resuming](resuming.md) |
| [resuming](resuming.md) | How does a majority go on after a restart? | Each member keeps its promises in its machine's memory | Reasoned | |
| [coming-back](coming-back.md) | How does a replica return at peak load? | It votes while it replays, and copies long files first | Reasoned | [builders-at-peak](builders-at-peak.md) |
| [slow-leaders](slow-leaders.md) | When does a slow or silent leader go? | By the delay that it adds, and within its lease | Partly | |
| [fitness](fitness.md) | When does a living leader give way? | When another member lacks less | Reasoned | |
| [moving-replicas](moving-replicas.md) | How does a replica change its address? | The group tells its clients | Reasoned | [whose-data](whose-data.md) |
| [ledger](ledger.md) | How is the base ledger built? | Transactions in the log, and blocks as small entries | Partly | |
| [moving-the-archive](moving-the-archive.md) | How does the archive outgrow a disk? | Old parts move, and leave holes | Reasoned | [whose-data](whose-data.md), [cold-parts-of-other-histories](cold-parts-of-other-histories.md) |
| [whose-data](whose-data.md) | What keeps a node off another's files? | Each directory names its owner | Reasoned | |
| [resizing](resizing.md) | How does a group grow and shrink? | The leader makes the log follow the roster | Reasoned | |
| [gathering-leaders](gathering-leaders.md) | How do leaders gather in one site? | An exchange's lead follows the sequencers' | Reasoned | |
| [backups](backups.md) | How is a running cluster backed up and restored? | An image of each group at one moment, in encrypted pieces | Reasoned | |
| [one-command-recovery](one-command-recovery.md) | How is a lost majority recovered, and a fleet restarted, with one command each? | The existing steps, with the irreversible one last | Reasoned | |
| [rolling-upgrades](rolling-upgrades.md) | How do two releases run in one cluster? | A format level that the ledger holds | Reasoned | |
| [one-sync](one-sync.md) | How does a commit take one sync, and still tell damage from a torn write? | A ring with two copies | Measured | |
| [confirmed-votes](confirmed-votes.md) | What keeps a paused candidate from winning with forgotten votes? | A second round, which asks for each voter's incarnation | Reasoned | |
| [cold-parts-of-other-histories](cold-parts-of-other-histories.md) | What becomes of cold parts of a history that was given up? | They are kept apart, and one replay checks the links | Reasoned | |
| [unvouched-starts](unvouched-starts.md) | Do orders outlast a stop of the whole cluster? | They are suspended, and the operator may resume them | Reasoned | |

## Wallets and exchanges

| Entry | Question | Decision | Basis | Successor |
|---|---|---|---|---|
| [wallet](wallet.md) | How does one library serve bots and people? | A purse that runs ahead, and a directory that never undoes | Partly | [intents](intents.md) |
| [intents](intents.md) | How does a command take effect once? | It is saved as an intent first | Reasoned | [true-refusals](true-refusals.md) |
| [true-refusals](true-refusals.md) | Can a lying gateway make a wallet pay twice? | No: the note is spent before a refusal is reported | Reasoned | |
| [whose-transaction](whose-transaction.md) | Which transaction took a nonce? | The one whose signature the ledger holds | Reasoned | |
| [lying-replicas](lying-replicas.md) | Can one ledger replica decide what a wallet shows? | No: every read is put to a vote | Reasoned | |
| [checked-input](checked-input.md) | How are typing mistakes caught? | Checksummed accounts, and a careful prompt | Reasoned | |
| [history-and-fresh-accounts](history-and-fresh-accounts.md) | What does a trader need for taxes and privacy? | Times from the ledger, and a fresh account for each payout | Reasoned | |
| [recovery](recovery.md) | How does an owner find its notes? | By following its keys | Partly | [light-wallets](light-wallets.md) |
| [light-wallets](light-wallets.md) | How does it do so without reading every trade? | From excerpts that it checks | Measured | [operators-own-history](operators-own-history.md) |
| [operators-own-history](operators-own-history.md) | Where does the operator get a wallet's final actions? | From a copy on each builder | Partly | |
| [cheap-trades](cheap-trades.md) | What does a trade cost a wallet? | A faster curve library, and keys made ahead | Measured | |
| [exchange](exchange.md) | How does one order fill many times? | It is a chain of signed links | Partly | [replicated-exchange](replicated-exchange.md) |
| [replicated-exchange](replicated-exchange.md) | How does a book survive a lost disk? | It is replicated, as the sequencer is | Reasoned | [diskless-exchange](diskless-exchange.md) |
| [requotes](requotes.md) | How are requotes made cheap? | A price moves within what was signed | Partly | [leases](leases.md) |
| [desk](desk.md) | How does a bot quote 2,000 times a second? | Through a quoter beside the wallet | Partly | [fill-record](fill-record.md) |
| [leases](leases.md) | How does cancel on disconnect fail safe? | It is a lease | Reasoned | [order-table](order-table.md) |
| [sweeps](sweeps.md) | How does a cancel stop what is on its way? | It is a fence at the exchange | Reasoned | [order-table](order-table.md) |
| [fill-record](fill-record.md) | How does a bot miss no fill? | The daemon keeps a numbered log | Reasoned | [order-host](order-host.md) |
| [immediate-orders](immediate-orders.md) | How does a taker send 1,000 orders a second? | The quoter took the usual course. It was taken out again | Partly | [order-desk](order-desk.md) |
| [candles](candles.md) | Who keeps a market's past prices? | The exchange's members, from the public prices | Partly | |
| [shown-size](shown-size.md) | How can a taker size an order? | A maker may put a fixed size in its ticket | Reasoned | |
| [market-rules](market-rules.md) | What stops dust and a book filled for free? | Ticks, least values and shorter chains | Reasoned | |
| [payments](payments.md) | How is someone paid in private? | Invoices, under keys that every device watches | Reasoned | |
| [paying-once](paying-once.md) | What keeps two folders from paying one request twice? | Both need a note or a nonce that its id determines | Reasoned | [failed-payments](failed-payments.md) |
| [view-keys](view-keys.md) | What is less than the whole phrase? | View keys, and mandates as certificates | Reasoned | |
| [limited-tokens](limited-tokens.md) | Where are a token's limits enforced? | In the desk | Reasoned | |
| [trading-page](trading-page.md) | Where does the trading page run? | In the wallet's daemon, on its public API | Reasoned | |
| [browser-wallet](browser_wallet.md) | How does a trader trade from a link? | The same daemon runs in a worker, with its TLS inside WebSockets | Partly | |
| [python-client](python-client.md) | How does a CCXT script trade? | One body for CCXT's two forms | Reasoned | |
| [failed-payments](failed-payments.md) | Which outcomes use up a payment's request id? | Only `done` | Reasoned | |
| [complete-streams](complete-streams.md) | What does a list or a stream do when it cannot be complete? | It says so | Reasoned | |
| [page_records](page_records.md) | Where does the page keep a call? | In one encrypted record, which names its chain | Reasoned | |

## Operating, testing and measuring

| Entry | Question | Decision | Basis | Successor |
|---|---|---|---|---|
| [monitoring](monitoring.md) | How is a cluster watched? | Metrics read at the scrape, and a page on each gateway | Partly | [true-status](true-status.md) |
| [audit-state](audit-state.md) | How does an audit go on after a restart? | It keeps its nullifiers and a bookmark | Reasoned | |
| [true-status](true-status.md) | Who says that a batch was late? | The ledger | Reasoned | |
| [live-counts](live-counts.md) | Who may see live counts of trades? | Only listed addresses | Reasoned | |
| [crate-boundaries](crate-boundaries.md) | What does each program compile? | Clients leave out the prover | Reasoned | |
| [one-home](one-home.md) | What was solved twice, and which files imported each other? | One ledger follower and one shutdown order, and no circles | Reasoned | |
| [module-groups](module-groups.md) | How are the wallet's and replication's modules grouped, and what were they called? | By job, with a type that owns each group's saved state | Reasoned | |
| [manual-by-task](manual-by-task.md) | How is the manual kept short without losing a fact? | One task to a page, with its exceptions in the specifications | Reasoned | |
| [fault-testing](fault-testing.md) | How are the promises checked under faults? | Real processes, and a record that is judged afterwards | Partly | |
| [test-queue](test-queue.md) | How do all tests share a machine? | One queue, in which each declares its cores | Measured | |
| [fault-sweep](fault-sweep.md) | Does any one cut link or hung disk stop trading? | Each is played in turn | Measured | |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did the fixes after beddc04 cost? | | Measured | |
| [simulator](simulator.md) | How does a failure replay? | The real nodes run on virtual time | Reasoned | |
| [load-tool](load-tool.md) | How does the load go on through refusals? | Doomed trades are undone at once | Measured | |
| [baseline](baseline.md) | What did the first whole version do? | None: it is the point of comparison | Measured | [speed-on-one-machine](speed-on-one-machine.md) |
| [speed-on-one-machine](speed-on-one-machine.md) | Where does proving spend its time? | BLAKE3 in place of Keccak | Measured | [proven-security](proven-security.md) |
| [scale](scale.md) | What limited the first large runs? | The load tool, and then snapshots | Measured | [fifty-thousand](fifty-thousand.md) |
| [earlier-figures](earlier-figures.md) | What did releases 0.2.0 and 0.3.0 measure? | | Measured | [fifty-thousand](fifty-thousand.md) |
| [figures-before-0.7.0](figures-before-0.7.0.md) | What did releases 0.4.0 to 0.6.0 measure? | | Measured | [where-time-goes](where-time-goes.md) |
| [release-comparisons](release-comparisons.md) | How does 0.7.0 compare with 0.6.0, and with the first version? | | Measured | |
| [fifty-thousand](fifty-thousand.md) | What limits 30,000 and 50,000 trades a second? | The builders' cores, and the sequencers' in a busy second | Measured | |
| [replicated-exchange-speed](replicated-exchange-speed.md) | How fast is an exchange, and what slows an immediate order? | Fewer links, and signatures checked together | Measured | [exchange-path](exchange-path.md), [immediate-orders](immediate-orders.md) |
| [window](window.md) | How does an exchange tell a slow log from a full one? | Its window gives way, and tightens in an overload only while the rate holds | In a model | |
| [collapse](collapse.md) | Why did a full leader carry a third of its capacity? | Desks ask a slow exchange no more often, and exchanges notice a standing queue | On one machine | |
| [quotas](quotas.md) | How is one client kept from taking all of what is shared? | Limits by address that bite only when little is left | Partly | |
| [spacing](spacing.md) | How does an overloaded exchange refuse orders cheaply? | Wallets keep to one rate for all streams, and fail the rest unsigned | Partly | |
| [exchange-path](exchange-path.md) | How is an exchange's path to a receipt shortened? | Early fills, small entries and fewer checks of signatures | Measured | |
| [one-mode](one-mode.md) | Under which levels and rules does a release trade? | Level 2 and the sixth rules, or later | Reasoned | |
| [quick-gate](quick-gate.md) | What must every change pass? | The tests that guard data and payments, with a stand-in for most proofs | Measured | |
| [before-speed-work](before-speed-work.md) | Where does a trade's time go at 5,000 a second on one exchange? | None: it is the point of comparison | Measured | |
| [where-time-goes](where-time-goes.md) | What limits 30,000 trades a second on separate machines? | None: it says what to speed up | Measured | |
| [recovery-plan](recovery-plan.md) | What may a recovery give up? | Only what its one plan names | Reasoned | |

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
| [changed-fault-tests](changed-fault-tests.md) | The tests that changed after 6fc3a2e |
| [independent-check](independent-check.md) | Every promise, from outside, while nodes fail |
| [reference-run](reference-run.md) | Thirty minutes of the reference traffic with faults, on a starved machine |
| [promises-checked](promises-checked.md) | Which promises were tried on real processes after beddc04, and which were not |
| [changed-tests-after-0.5.0](changed-tests-after-0.5.0.md) | Tests that changed with the fixes to 0.5.0 |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes to 0.5.0 cost in speed |
| [pad-review](pad-review.md) | The pads of pinned orders |
| [fifth-rules-soundness-review](fifth-rules-soundness-review.md) | The soundness of the fifth rules and of short masks |
| [fifth-rules-privacy-review](fifth-rules-privacy-review.md) | Their privacy, and that of the new order path's messages |
| [limits-core](limits-core.md), [limits-wallet](limits-wallet.md) | Which known issues no design removes, and which could be fixed |
| [limits-going-back](limits-going-back.md) | Three ways of going back to old data that no rule can notice |
| [order-path-at-scale](order-path-at-scale.md) | Runs of the order path on separate machines |
| [limits-review](limits-review.md) | Those arguments, of which several do not hold |
| [changed-tests-after-0.4.0](changed-tests-after-0.4.0.md) | The tests that changed after 7a32b546 |
| [order-path-tests-review](order-path-tests-review.md) | The tests that changed with the order path |
| [changed-tests-with-resizing](changed-tests-with-resizing.md) | The tests that changed with resizing, backups and the faster order path |
| [open-before-0.5.0](open-before-0.5.0.md) | The missed aims and missing checks that the journal listed before 0.5.0 |
| [release-0.5.0](release-0.5.0.md) | What was and was not checked for release 0.5.0 |
| [release-0.6.0](release-0.6.0.md) | The same for release 0.6.0 |
| [release-0.7.0](release-0.7.0.md) | The same for release 0.7.0 |
| [changed-tests-after-0.6.0](changed-tests-after-0.6.0.md) | Tests that changed with the fixes to 0.6.0 |
| [changed-tests-after-0.7.0](changed-tests-after-0.7.0.md) | Tests that changed with the fixes to 0.7.0 |
