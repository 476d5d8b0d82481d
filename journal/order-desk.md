# One engine for a wallet's orders and notes

## The problem

A wallet of 0.4.0 has two order engines. Commands save the whole wallet for each order, and so make 26 immediate orders a
second. The daemon's quoter borrows notes from them, and acts as a second device. Neither knows for certain which note an order
holds, so each fix added a list to scan. A model that tried the product found these faults, among others:

- A market order waited 16 s for its turn, and read its price only then.
- `cancel --hard` of a filled order ended another order.
- 81 small orders locked a whole wallet, and a grid on 95% of the funds always had refusals.
- A restart read the whole log of calls first, and 4,096 quotes took minutes to set or to hard-cancel.

The sequencers' log now owns every order ([order-table](order-table.md)). The *desk*, in `crates/desk`, is the wallet's side of that. [order-host](order-host.md)
says how the wallet runs it, and what that changed here. Its states and invariants are at the top of its `lib.rs`.

## Decisions

### A note changes only by a checked leg

| Option | Judgement |
|---|---|
| Apply an action when it is signed, and undo it on a refusal, as `Purse` does | It needs tickets, heirs and doubts, and a second path for what other devices do |
| **Apply it when its leg comes with a receipt** | Chosen. Own moves, fills, withdrawals, other devices and the ledger's scan all take one path |

The price is a round trip between moves that depend on each other. So merges and hard cancels are signed as chains of up to 64 on the
expected successors, though the pool still changes only by receipts. An order's last move goes inside its `Open`.

It follows that a crash needs no recovery of its own. The desk saves nothing before it sends, and after a crash it is a device that has been away.

### Records hold states, and not events

A record has the new value of each note and order that changed, and a checkpoint is the same type. A start is one fold, and no
old rule has to be kept for a replay. Ended orders and request ids go to a history that is read only by key, so memory does not grow.

### Each order's next step follows from its state

Inputs only change facts, and one function then decides what to send. There is no table of requests in flight for cancels, reads or
settings. A lost message is a delay, and a repeated one does nothing.

### An order keeps its id when the desk replaces its row

Freeing proceeds, paying fees and leaving a worn line each need a new row, and the log gives an id to one row only.

| Option | Judgement |
|---|---|
| A new id for the owner too | A bot's order would vanish because another order spent its proceeds |
| Ids of 128 bits with a counter | It changes every documented id |
| **Generation `g` has the id plus `g`, and its ticket's `attempt` says `g`** | Chosen. Two devices derive the same next id, so only one of them can open it |

### The salt has 48 bits of the id and 16 of a nonce

The first design had 56 and 8. But nothing is synced before an order is sent, so a crash forgets the count of tries, and a copied
folder would share any saved count. The nonce therefore starts at random. Within one start no salt comes twice. **Two starts or folders
that sign one request id on one note with different terms share a salt with a chance of 2^-16.** No 64-bit salt with a tag can rule that out.
Only a dishonest operator gains by it, and only if the first order was also cancelled.

A shorter tag would trade that for a worse fault. A new request is taken for an old one if its tag is among those of fills whose
ids the folder never learnt, and its assets match. With a million such orders the chance is 4 in 10^9 at 48 bits, and 1 in 10^6 at 40.

### Available funds are what orders do not need

An order commits only what it may still give. The rest of its note is *spare*, and is indexed by amount. An order that fits the
available balance is admitted at once, and then queues. It uses a free note, or waits for a busy one, or merges free ones, or has the
order with the most to spare replaced. A suspended order and another device's quote spare nothing.

The planner always takes the fullest note. Taking the smallest that fits was weighed and dropped, because it drains notes one by one and
strands their FEE. When orders crowd, a note is halved, up to 128 of them. The first version halved exactly, and a grid on all of
its funds then ran over its budget of 1.25 moves an order in merges. Halves are now whole multiples of the order.

### `Failed` and `Unknown`

A call that cannot be placed from here first asks the log about its id, since a second folder would otherwise say "too little is
available" of an order that the first has filled. A start that has not finished its first search says `Unknown` at the deadline.

At first, too few funds or no price made a call `Failed`. The manual promises `refused` for those, so the desk now bars the id once the log has said that it is free.

## What the simulation found

`crates/order-sim` runs real desks, books and the table. A seed has 150 calls by three traders on six or more devices. The first 40 seeds
passed at once, and the first 2,400 runs failed ten times.

| Seeds | Cause | Fix |
|---|---|---|
| 171 and 342, and 535, which was not traced | A restore lost a row that had traded. The log then barred its id, and the desk reported a cancel with no fills | A bar waits for a search that is under way |
| 302, 495, 623 | The first fix was too narrow. A backup also brings rows back with too few fills | The end of any row from before a break waits for a search that began after it |
| 111 | An order's next generation filled before the desk had counted the last one's fills, which it then never could | A whole search vouches for an ended row |
| 507 | The book matched a late copy of an ended order's `Open`, whose cancel it had heard. The log refused the fill | The check was too wide, and now skips rows that the log has ended |
| 63 | A restore lost the bar on an id that had never opened, and another folder used it | The design allows that, so the check now does too, after a restore only |

Seed 2211 failed later, as the only one of 3,200 more runs. A sweep that waited for its reply listed another device's later order, whose first row had just ended for
lack of fees. A sweep now adds an order that it had not heard of only if the log says that it was cancelled.

Reading found two more. A stranger's row under an order's next id could end that order in the desk. And a cancel from a second device
missed an order that was between two rows. Each fix has a scripted scenario, apart from those for seeds 111 and 2211. The second is among the seeds that the tests run.

Seventeen of the desk's checks were then switched off, one at a time: signatures, Merkle paths, the wait for a sync, the nonce, the kept `as_of` and
others. Sixteen failed a scenario. The check that a row is the owner's did not, and now has one that does. The world's checks of the log and of
the books were not tried in that way.

## Cost

`cargo run --release -p veil-order-sim --example immediate` offers 5,000 immediate orders in each simulated second, all of which fill. It
times the desk alone, with its signing and its checks of receipts and answers, and without disk, network or HTTP.

| Resting orders | Time for each immediate order | Read at a start | Moves |
|---|---|---|---|
| None | 98 to 125 µs | Up to 0.34 MB | 127 in the first second, and then none |
| 10,000 | 112 to 154 µs | Up to 17 MB | The same |

Those are the ranges of twelve rounds each, in three runs on one core of a busy AMD EPYC. An earlier build had one round of 183 µs. So a core carries 6,500
orders a second or more, before the host's own work. Each receipt is checked singly, and checking them together has not been tried.

A start reads at most about three times what is live. The desk has 5,850 lines, against 7,700 in `wallet/orders` and `wallet/quoter`, and it also
covers what the wallet's chains, `purse/orders.rs` and `trading` did. That is less of a saving than was hoped for.

## What had to be mended before it was wired in

This section is as it was written then. Both leaks have since been closed: a move is sealed to the sequencers, and an exchange is told only of its own rows.

A model's [review for privacy](fifth-rules-privacy-review.md) found two serious leaks, and reproduced both.

1. **An `Open` carries its move in the clear. This is open.** A first order therefore shows its exchange the whole balances of the deposit that it is split from, and that note's
   origin, which the ledger lists beside the account. The move must be sealed to the sequencers. Sending it by a gateway instead would do for a first
   row, at the cost of a round trip, but a replacement's move must stay inside its `Open`.
2. **A signed `List` never expires, and names no carrier.** The desk sent it to every exchange after 100 ms, and one that kept it could read the trader's
   rows at other exchanges for ever. The desk now gives it only to gateways, and the simulation checks that. The rest is open, and is the log's to mend: an exchange that
   carries a sweep, or the cancel of an unknown id, is told the whole of each row that it ends, wherever that row is.

That review's smaller findings bear on the desk too. For one, its requests' nonces count up, so an exchange can guess the next.

## What the wiring had to do

This was the plan. The wiring differs from it in four ways.

- A command without a request id takes the name of its claim, and has no intent.
- Facts are filed at checkpoints, and are in memory until then. Only the calls that set quotes are forgotten.
- `Setup::folder` is worked out and not kept, so that a copy of the folder has another.
- The rest of the wallet hands over, borrows and gives back in one `Briefing`, and reads each receipt from the records as a numbered `Spend`.

1. **Run one desk for a folder and chain,** on one task. Drain all waiting inputs, poll once, and do the outputs in order. Stamp each call's
   `arrived` where it enters the program. Give a command without a request id the random one of its saved intent.
2. **Keep a stream to every member of every exchange,** signed in with `trader_key`, and reconnect by itself. Pass `Closed` on each loss. A
   member must send `Leading` at sign-in, then all prices, and a signed clock every second or so.
3. **Store records** encrypted and whole, in a log that tolerates a torn tail. Start from the last synced checkpoint. Before `Synced`,
   file each record's `facts` by subject and its `fills` by sequence. A start must file those of the records that it reads again, and
   must not have any of a lost record. A `Subject::Call` may be forgotten after the documented 100,000. Keep `Setup::folder`.
4. **Hand over only roots.** `Found` takes a deposit once it is live, and each note of a folder that is converted. For a restore, give it
   the deposits and then `Settled` for each of the scan's actions in order. Keep passing the scan's actions, and `Exited` for each paid exit.
5. **Borrow for offers, acceptances and withdrawals.** `Borrow` lends one note that holds enough, durably. The wallet makes its own moves
   on it, passes each action on as `Receipted`, and ends with `GiveBack`, keeping an offer's note. It must not pay from a note that is not
   `Exposure::Hidden`. `exit` and `revoke --all` read `notes()`, and close each note's line.
6. **Keep receipts.** `Report::Fill` and `Report::Spent` have them, for history and for challenges. A move's receipt is not in the records.
7. **Pass `Chain`** for each final block that changes the charter, and when the directory changes.
8. **Share the salts' code.** `names.rs` writes the marks and the moment of the wallet's `mark.rs` and `moment.rs`, and `moves.rs` signs as
   its `purse/exact.rs` does. Move those down, so that each is written once.

## Not built before the wiring

Since then, fills are taken back, folders of 0.4.0 are converted, another device's offer is a last resort, and an outcome has its moves.

- **Taking fills back.** After a rebuild or a broken receipt, nothing returns the desk to an earlier note, and no fill has `voids`. The
  simulated restore keeps every fill.
- **Converting a folder of 0.4.0:** its fills' numbers, its outcomes, and `orders --place-again`.
- **A first fill's time after a gap** is when it was found, and is marked as inexact. The log's remembered time is not used.
- **An offer of another device** is not a last resort. No order stands on its note, but a move may spend it with no warning.
- **The exit's bound.** The rule that no long order stands on the unsettled first fill of another is not kept. Whether closures make it needless has not been worked out.
- **Each call's moves and their fee** are reported by themselves, and not in its outcome.
- Mandates, and a watch-only desk.

## Limits

- Proceeds come out of an open order only by its replacement. While its exchange is away or its market is halted, or if its rest breaks a new
  lot, they count as available and a call for them fails at its deadline.
- A quote is stated only once its row is confirmed, so a new signature takes it off the book for a round trip. A quote that fills all
  that it signed ends, and its name gets a new id.
- Two busy devices of one phrase choose the same notes. Each clash costs 50 ms and a search, which reads every open row, as does the search each minute.
- A sweep's request id binds only its own folder.
