# The seam between a wallet and its desk

## The problem

The [desk](order-desk.md) follows every note by itself. So does the rest of the wallet, from the ledger's scan and its saved receipts. That second model carries
much that took many bugs to get right: receipts and challenges, payments in doubt, gateways and replicas that lie, reorganizations, and exits with no operator.
The desk knows none of that, and it may run in another process, which may hang. Yet only one of the two may decide what a note is used for.

## Decisions

### Both follow the notes, and only the desk gives them out

| Option | Judgement |
|---|---|
| The desk alone holds the notes, and the wallet reads them | An exit needs the settled notes with their positions, and the desk has only the latest ones. A hung daemon would stop `exit` and `balance` |
| The wallet holds the notes, and lends them to the desk | That was 0.4.0's quoter. Every order waited for the folder's lock |
| **Each follows them, by the same `Seed::follow`, and each tells the other what it has seen** | Chosen |

The wallet's *sightings* wait in its state until the desk has synced them, and the desk numbers its *spends*. Repeats do nothing on either side, so a crash between the two needs no recovery.

### A command plans first, and then borrows what it has chosen

The first plan was that the desk would lend one note which holds enough. That fails twice. The desk takes the fullest note, which an exchange has usually seen, so every withdrawal
would pay for a move and wait for a batch. And the whole of that note would be unavailable meanwhile, so a bot's orders would be refused.

So a command plans on the notes that the desk calls free, and asks for just those. Orders wait for such a brief loan as they do for a busy note. The command queues for a note
only if it has lost that race twice, or if its funds are an open order's proceeds.

Each briefing states all of the wallet's loans, and replaces the one before. Loans that are taken and given back one by one were dropped, because a command that is killed would leave its loan behind.

If the desk does not answer, a command uses no note that was made for an order. That is safe, since the log refuses to spend a note that a row holds.

### An exit closes the line of every note

A mark says which notes were made for orders. But a wallet that cannot pay for a move signs on an unmarked note, and the phrase alone cannot tell. So every Schnorr note gets a closure.
It costs two entries of postage, and the closure of an unused line shows nothing that the note's exit does not.

One round now ends any number of orders from the phrase alone, where chains needed two. So the rule against a long order on the unsettled first fill of another is gone.
One bound got worse. The desk saves nothing before it sends a move, so an exit cannot revoke the successor of a move that got no answer. Such a move expires in two minutes. That was [mended later](bugs/exit_misses_unmade_move.md).

### A plain note keeps its bytes

A note of a line is announced by an origin that no note can have. Checkpoints, saved receipts and grievances of every release therefore open as they are.

### Conversion waits for the old orders' last fills

An order may have filled after its folder last caught up. To place its rest again without counting those would trade too much. So the folder keeps its old orders until one command has followed
the operator to the end, and the desk gets no note before then. Fills that no daemon had numbered get the next numbers at that point.

Old quotes are not placed again. A daemon of 0.4.0 cancelled them at its next start too, and a bot that sets its quotes anew would have each of them twice.

## What the tests found

| Fault | Cause | Test |
|---|---|---|
| After a freeze, `exit --wait` never claimed the note of an order that had traded | A note of a line has no exit, and the same condition kept it from a claim | `the_phrase_alone_finds_every_fill_of_an_order_and_claims_its_note_after_a_freeze` |
| An order that needed another device's offered note waited until its deadline | The desk counted that note among funds that were on their way | `tests/repro/other_devices_note_spent_silently.py` |
| After an upgrade, orders could not use the funds of a deposit that had been spent and was not final | The desk was given only settled notes. A model found it by upgrading a running cluster | None in the repository, as no fixture has such a deposit |
| Finding 24 fills through the operator took eight questions | The steps that were asked about only doubled each time. They now grow thirtyfold | `the_fills_of_an_order_are_fetched_side_by_side_and_a_hung_gateway_is_passed_over` |

## What was weighed and dropped

A first fill posts 48 bits of its order's id. If the other 16 followed from those, the phrase alone would name the order of every fill. But ids would then have only 48 bits. By calculation, a daemon
at 5,000 orders a second has used a billion ids in under three days, and then about one new request in 280,000 would meet an old id. So a fill of an order that a folder never saw open has no `order`.

## What is still held twice

- The latest notes, and the receipts that are not final, are in the wallet's state and in the desk's records.
- Each keeps who may know a note. Both read that from the same marks.
- There are two planners. The wallet's also serves `Purse`, which signs ahead of receipts for the load tool.
