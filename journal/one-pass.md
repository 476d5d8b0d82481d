# One pass through the log

## The problem

A trade's floor is one round trip from its trader through the log. Two thirds of the reference traffic's first trades also waited for a quote to open and then for its `Set`, and a desk that had just
started first listed its rows and looked up its notes. Each change of a quote took two messages and two answers. A model made the changes below, and counted round trips and messages in the simulator.

## A new quote's `Set` follows its `Open`

That saves the round trip to the exchange, so a new quote stands after one pass. The book already took such a `Set`, and answered it at once.

**An answer before the verdict says too little.** The log may drop the `Open`, and a later copy then opens with no price. Two new quotes may also cross, which the book sees only once both are confirmed.
So the answer now waits for the verdict, and comes just behind the row. A desk ignores any answer that comes before the row, and states the quote again, so it works as before with an exchange of 0.6.0.

**A wrong guess.** A `Set` that takes a quote off the book needs no sync, so it passed the `Open` that it was about, and the old price then traded. The simulator's invariant 6 found that. Before the row, every `Set` now waits in line.

**Not built: matching against a quote that the log has not judged.** A trade on a new quote would then take one pass in place of two. But a false quote could move takers' places, and no real taker can see such a quote.

## Extensions share a message

A setting stands only until its call's deadline, and [is then extended](bugs/held_setting_stands_late.md). That gives two rules. A setting that is `done` lasts for its lifetime, and one that its desk never hears of ends by the deadline.

| Option | Messages and answers for 8 settings | Why not |
|---|---|---|
| A second `Set`, as before | 16 and 16 | |
| One `Set` with a time to arrive by and a time to end | 8 and 8 | It breaks the second rule. A daemon that dies, or loses its link, leaves a price for up to 50 minutes that it never reported |
| Extending only near the deadline | 8 and 8 | It breaks the first rule, if the daemon dies after its answer |
| **One `Extend` for all, with no answer** | 9 and 8 | Chosen |

Both rules together need some message after the desk has heard. An extension now changes one field of the order, and is not checked, staged or answered. If it is lost, the quote lapses, the exchange says so, and the desk states it again.

## A new request id needs no first round

A starting desk took two round trips through a gateway before it signed anything, since another folder may have used the request id or the notes. The caller now says if the id is new: a command that made
its id up, a first attempt at the API, or the load tool. That takes such an order from three round trips to one, and a starting maker's quote from four to one. A quote needs no such word, as only its folder knows its request id.

The prototype had the host promise that its notes were all that the wallet has, which only the load tool could. Now nothing is assumed of the notes. A stale one costs a decline, and no order fails for lack of funds before the round has ended.
The simulator marks every first use of an id as new, so all of its scenarios and seeds play this.

**A quote that went ahead could not be moved.** Only a desk with no order let a setting go ahead, so the second one waited for the round while the first price traded. A model found that with the gateways down
(`first_quote_cannot_move.py`). All settings now follow the first, and one that lacks funds ends its quote, as it does after the round.
