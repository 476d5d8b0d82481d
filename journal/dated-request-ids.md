# Request ids with a date

A model made and checked this design.

**The problem.** An order that never traded leaves nothing on the ledger. Once a rebuild or a restore had lost its id, another folder's repeat was placed as a new order, which could trade after its cancel had been `done`.
`tests/repro/wallet_cannot_know.py` showed that on real processes. The desk took "the log does not know this id" to mean "this id is new".

**The rule.** An id may have a date, and the log states a *horizon*, since which it has lost and forgotten nothing. An order opens only once the log's clock has about reached its id's date.
So an unknown id that is dated after the horizon is new. One that is dated before it fails as `too_old`, unless its fills show what became of it.

## Clocks that are ahead

An id from a clock that is ahead could open before a break, and still be dated after it.

| Option | Result |
|---|---|
| Accept ids up to 5 s ahead, and add 5 s to the horizon | Every new request fails for 5 s after each break |
| Accept none that is ahead of the desk's estimate of the log's clock | That estimate lags by the delay from the log, so every order from a right clock would wait that long |
| Tell new ids from lost ones by how old they are on arrival | A lost id's repeat can arrive just as the clock passes its date |
| **Accept 250 ms, have later ids wait, and add nothing to the horizon** | A right clock never waits, and a request works at once after a break. A clock that is 2 s ahead makes orders 1.75 s slower, and immediate ones fail as `clock_ahead` |

The last relies on sequencers taking over 250 ms to stop, get older disks, start and log the break. So a new leader logs a break no sooner than 250 ms after its election.
Counting from its process's start would usually cost nothing, but the leader can be a lagging member that ran while the others were restored. The wait overlaps with the calls to the ledger and with the first report of a builder.

## Carrying the horizon

The first plan was a field in every signed moment. That changes the format of every answer and of each exchange's entries, for a value that changes only at a break or every few hours.
A desk now reads a reserved id when it first meets a dated id in an era, and again in the background once its answer is a minute old. That costs its first dated call one round trip, and other wallets nothing.
An older gateway passes the read on, which a new kind of request would not allow while a cluster rolls.

A cached horizon must stay true. The store keeps at least 2^29 ids, and the table names a time that is at most 2^28 ids back. At the table's bounds the other 2^28 take 21 minutes, and a desk trusts an answer for ten.
The table counts ids itself, since the store's generations have no times. A horizon of a fixed age would have needed no count, but could have been only 40 minutes back on a chain that remembers years.

## Before format level 3

A log at level 2 states no horizon, and the desk first took every id there for new. But each break ends every exchange's term, and a term names its era and its start. So the earliest term that a desk has heard of in this era serves as a horizon, at most 20 minutes back.
It can be later than the true one. A desk that starts after a change of leader then fails an id from before that change as `too_old`, which is safe. A daemon that runs through the change does not.

## What has no date

- **Hex tokens.** The first version also read a UUID without its dashes. One random hex token in 64 has that form, and would have failed for a date thousands of years away.
- **A command's first run.** It makes its id up, so it knows that the id is new. Only its rerun passes the date on, and a laptop with a wrong clock can still trade.
- **Cancels.** A clock that is behind would make a cancel of all too old, and keep its trader from getting out. A repeat whose id a break has lost therefore cancels again.
- **The caller's own text,** such as `order-1`. Once every copy of such an id is lost, its repeat and a first call are the same bytes.

**Tests.** `wallet_cannot_know.py`, and `dates.rs` in the simulator of orders.
