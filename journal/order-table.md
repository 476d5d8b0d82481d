# The order table

A model built and tested this. [The specification](../docs/spec/orders.md) has the rules. [Another entry](table-in-the-sequencers.md) tells how the sequencers came to run it.

## The problem

In 0.4.0 nothing owns an order's life. An exchange's Raft log, its backups, the wallet's folder and the notes each know a part, so cancelled
orders came back and two folders ordered twice. The new design puts every order into the sequencers' log. That makes the table the one
place where a bug stops all trading, and puts its work on the core's single thread, which has 11 µs for a fill in a busy second. The table's
share of that was set at 7 µs.

## Decisions

**A row holds a key, and not a note.** The prototype took a held note out of the live notes. But a twin, which has the same key and other
balances, shares the nullifier. Two rows could then hold twins, and a plain swap of one would end the other's order. Holding the nullifier
would need two changes to an index at each leg. The key that signs stays the same along a line, and only one note under it can be spent, so
a fill changes no hold. The sequencer's live notes and the keeper's list need no special case either.

**A row lapses at once, and ends later.** A sweep, a timer, a deadline or a restore can cover a million rows. Ending them in one entry
would stall the log for over a second, and anyone could arrange that with one shared deadline. So each is a comparison that a fill makes
(a serial, a time or a height), and each entry ends about 1,024 rows. Ending a lapsed row whenever a command touches it was weighed, and
dropped: reads would then change state, and each rule would need to know about it. A sweep's reply waits for its last row, so that a wallet
can spend the notes when it hears it.

**Fills are hashed and placed at the entry's end.** That lets their hashes share vector lanes. It has two prices. A note that a fill makes is
of no use until the next entry, so a replacement in the same entry is overtaken. And the sequencer may not take inbox entries while the table
applies an entry. Today a batch that fills up takes them at once, and an exit there could spend a note whose fill is judged and not yet placed.

**Workers predict no steps.** The design had the leader predict each maker's step, so that workers could hash its next note. Followers'
workers have no rows, so the log would have to carry each line's secrets. The core hashes for itself in lanes. All its hashing is about a fifth
of its time. Look-ups of old nullifiers remain to be solved when the table is wired in: `Rollup::prefetch` names them a few commands ahead, which
is enough for an index in memory and not for a disk.

**A decline carries its whole ticket.** The design named it by its hash. An exchange could then open the ticket, decline its hash under another
id, and show the wallet a signed refusal. For the same reason an `Open` that fails the stateless checks is remembered too, since the exchange
may have spoiled it and still have the good copy. With no room to remember a refusal, the log says `Undecided`.

**The clock rises strictly.** A ticket's `as_of` is a signed time. If two entries could share a time, a ticket from before a sweep and one from
after it would look alike.

**Marks have their own room.** Declines, barred ids, sweeps and timers cost a stranger nothing. The design shared their room with rows and ended
rows, so a flood of them would have stopped orders. Now it can only make refusals undecided, and turn new timers away.

**The table enforces only a halt.** Ticks, lots and least values protect a book's fairness, which a lying exchange can spoil anyway. A quote's
ticket has its worst price, which need not be on the tick.

**Ids on disk reuse the nullifier set.** A generation is such a set for the keys and a file of outcomes in the same order, which makes 28 + 20
bytes. A hash table on disk would need random writes, and a snapshot could not copy it while it grows. Each outcome's checksum covers the
one before, so the last names the file. Generations turn over by count, so replicas agree without a clock. The 16 bytes have the times of
opening and ending, and no room for the first fill's, which the design wanted. This store was tested on small generations, and not timed.

## Speed

`cargo run --release -p veil-orders --example fills` has a million resting rows of 400,000 traders. Each fill brings one immediate order and 0.7
replacements, with 32 fills an entry. It counts the upkeep of the live notes and the latest nullifiers, and no log, signature or disk. The machine
was a 32-core AMD EPYC (Zen 5) with a load average of 70 to 110 from other work, so compare within the table. The four were run in turn, with
no warming up. Each cell has three runs, in µs a fill on the core's thread.

| Layout | Mean | Median |
|---|---|---|
| Three large B-trees, for traders, deadlines and expiries (commit ad275c02) | 24.2, 21.8, 20.0 | 21.8, 20.5, 19.9 |
| Tournament trees over the slots, a small tree for each trader, and freeing left to workers | 14.9, 16.7, 12.1 | 14.6, 14.6, 11.4 |
| **The same, with look-ups read ahead in stages** | **12.7, 9.3, 9.7** | **12.0, 8.6, 9.1** |
| The design's prototype | 3.2, 2.6, 3.0 | 3.0, 2.6, 2.9 |

After 62 s of the log's clock, when it forgets as much as it takes in, three runs gave these. The process took 4.6 GB, with the traffic's own
copy of each order.

| Traffic | Mean | p99 of an entry's mean |
|---|---|---|
| Any maker, 32 fills an entry | 8.4, 8.8, 9.0 | 13.3, 14.5, 16.8 |
| 2,000 busy makers, 32 fills an entry | 9.0, 8.7, 9.1 | 15.1, 14.1, 16.4 |
| Any maker, 4 fills an entry | 10.2, 11.3, 10.2 | 20.6, 24.3, 20.2 |

**So the table misses its 7 µs.** It takes three times what the prototype does, and the prototype took 5.7 to 6.1 µs on a busy Xeon, so such a
machine would need about 17. The prototype leaves out 1.4 µs of hashes, and has no answers, deadlines, expiries, holds by key or order of ids.

The first guess was that a B-tree would cost 0.3 µs a change, and three of them 1 µs a fill. They cost several times that, as each level waits for memory
and no read can be started early. What is left has no peak. In a profile, hashing took 19%, the rollup's own indexes about 15%, the traders' trees
9% and the tournament trees 6%. Most of the rest is reading ahead. By count a fill touches about 110 cache lines, so at eight
reads under way and 200 ns each, memory alone takes 2.8 µs, and hashing 1.7 more.

These were weighed and not built, as the machine was too noisy to show a gain of 5%. The gains are estimates from that profile.

| Next step | µs |
|---|---|
| Index a row by trader and time only if it outlives its entry. A taker that waits for a second parcel gains nothing | 0.9 |
| Have workers hash a taker's first successor, whose step is known | 0.5 |
| One index for open and ended ids | 0.4 |
| Keep what a fill reads of the ticket and the terms in the row, in place of two pointers | 0.5 |
| Leave a held note out of the live notes | 0.4 |

Workers take another 14 µs a fill to prepare, and 17 to write out the events. Neither uses vector lanes yet, and both could.

## Tests

The log in memory executes every fill again with `Action::check`, and compares its nullifiers, notes and posted legs with the table's.

The design's exhaustive model gave a shortest failing run for each of 26 rules. Sixteen of those rules are the table's, and `traces.rs` has their runs.
The other ten are the wallet's and the book's. Two of the model's three weak points are there too, as things that do happen.

The fuzz has two lying exchanges, replays, exits, breaks and restores. Half of its seeds have tiny limits. A plain model must allow all that the table
does, and with plenty of room the table must do all that the model allows. A replica replays the entries from bytes, often from a snapshot, and must
have the same events and state. 1,000 seeds of 300 entries passed, with 79,397 actions placed. It found no bug. Its parcels have one command each, though an
entry has several parcels. Another test changes each byte of a parcel in three ways.

Each of these 120 checks was put behind a switch and turned off by itself, with the fuzz left out. At first five went unnoticed: the kind of signature, that
a move is a swap, two conditions for keeping a place, and the total of marks. They have tests now, and each of the 120 fails at least one test.

| Rule | Checks that were removed, one at a time |
|---|---|
| M1 | the clock rises |
| M2 | commands in a parcel; weight; fills in a match; a reason's size; ids through a gateway; ids in a parcel |
| M3 | a request's signature in a parcel; a request's signature at a gateway; an order's signature; a move's signatures; the ticket's own checks; the standing order's checks; a Schnorr signature; the ticket's hash; the ticket's note; the terms; no standing leg in a move; the move makes the note; the note is not born spent; the move is a swap |
| M4 | one claim an entry; the number of exchanges |
| M5 | the latest term; no parcel twice; no gap |
| M6 | an open id; an id that ended lately; an id on disk; storing an ended id; storing a barred id; a decline of a known id; keeping an end for a minute |
| M7 | the ticket's era; the ticket's age; a declined ticket |
| M8 | not from the future; the deadline; the expiry; after a sweep; the exchange; the fifth rules; admission |
| M9 | the note is not held; the move's notes are not held; the note is live; the note is unspent; the move's rules; the move against the entry's fills; the move against the rollup |
| M10 | the old row has not lapsed; the old row's note; the move spends the old row's note; a fill in the same entry |
| M11 | remembering a refusal; keeping it until it lapses; no refusal from the future |
| M12 | no larger; the same price; no stop; quotes alike |
| M13 | holds |
| M14 | a fill's nullifier; the entry's own nullifiers; the two legs' nullifiers; a fill's note is live; an exit that is void |
| M15 | the row's exchange; not suspended; not lapsed |
| M16 | the maker rests; the taker may take; the assets; self-trades; admission |
| M17 | the signed terms; the size; the budget; the last step |
| M18 | one group; it must finish; undoing a group |
| M19 | a stop waits; no trigger while suspended |
| M20 | a restore; the deadline; the expiry; a timer that waits to fire |
| M21 | a filled row ends |
| M22 | an exchange's causes |
| M23 | a request's era; a request's age |
| M24 | barring an id |
| M25 | a sweep's replay; later rows are spared; keeping a sweep for a minute; a fence outlasts an earlier sweep |
| M26 | a timer's replay; it fires before it is set again; keeping a stopped timer; a timer's length; the number of timers |
| M28 | a break ends terms; a break suspends; a break keeps rows; a loss ends rows; a repeated break |
| M29 | the operator's era; the first decision stands |
| M30 | no order in a halted market; no fill in a halted market |
| M31 | an exchange's share; the total of orders; the total of marks |
| M32 | the reserve; ended rows take room |
| M33 | a sender's marks; the half for traders with rows; a sweep that ends a row |
| M34 | the work of an entry |

## Open

- Anyone can fill the room for marks with timers, for up to seven days at a time. One funded note, passed from key to key, reaches the other half too. New timers
  are then refused, and bars and declines are undecided. Orders, cancels of open rows and sweeps of all markets go on. Rate limits at gateways and exchanges must bound that.
- A snapshot and `Table::image` read the whole table, so they need the keeper's own copy of the rows, which the sequencers' clerk now has. A frozen table has since replaced that copy.
- A plain action on a held note had no `Refusal` of its own. It is now `Held`.
- No test counts an entry's work against the table's size. The largest trader's tree, and a shard of an index when it doubles, are the parts that grow with it.
