# A copied folder made an order or an offer again under a used request id

It is what remained of [a bug](known-8-copied-folder.md) that a model found by reading.

**How it showed.** A folder was copied, and the original sold 1 ETH under a request id. A rerun from the copy sold another.

**Cause.** An order's id was random, and nothing tied an order or an offer to its request id.

**Fix.** The request id and the terms choose something that others keep.

- For an order, that is the start of its id, which its exchange lists. The five bytes of the first link's salt that were random are now a masked hash of it. Two orders still never share a salt, as
  they never share an id. A wallet keeps those five bytes for each traded order that it did not sign, so it finds the fills after the exchange has forgotten them.
- For an offer, it is the keys of the empty note that its split spends. A nullifier settles once, so even two folders that race make one note. The second folder signs on that same note, for the time that is left.

**Tests.** `tests/repro/copied_folder_orders_again.py`, and `copied_folder_trades_again.py` for orders that filled, were replaced, were cancelled or are forgotten, and for open and taken offers.

**Cost.** An order with a request id asks each exchange for one page of ended orders, and an offer makes one look-up. A fill takes 40 more bytes in the history.
With n traded orders of other folders, a new id is taken for a used one with a chance of 4n in 2^40.

**Open.** An order that ended with no fill leaves no trace once its exchange has forgotten it, and one that rests on a silent exchange cannot be seen. An offer that could pay for no move [is now refused](poor_offer_made_again.md).
`tests/repro/wallet_cannot_know.py` showed the first.

[Two folders can also race](paused_folder_orders_twice.md).

**What would not do.** A move before each order would leave that trace, at a fee and a round trip for each. It would not show that the order was then placed, so a rerun could say `done` for one that never was.
An offer's own salt has no room, as it holds the time at which the offer lapses.

**Since the order table.** The log decides each id for all exchanges. `tests/repro/wallet_cannot_know.py` needs a rebuild to lose the id, and its old case passes in `copied_folder_orders_again.py`.

## What has been tried for the rest

An order that never trades leaves nothing on the ledger. Once every record of its id is gone, a copy of the folder gets the same bytes from every node whether or not it was placed. This file used to conclude that there is no fix.
[A reviewer](../changed-tests-after-0.5.0.md) rejected that, as a rebuild loses only the sequencers' record, and other nodes could keep one.

**The attempt.** Each member of an exchange kept the latest 2^20 ids that had ended there, across new images, and declined a ticket under one of them. That needs no new message. On real processes, the copy's order then did not open.
But the repeat was `refused`, as "cancelled while it was on its way", although the first run had been `done`. An exchange's word carries no terms and no outcome, and a desk believes only the log. The script therefore still failed.
The attempt was dropped, as it swaps one wrong answer for another, holds only while a member keeps running, and can be flushed by anyone who ends a million orders.

**What is left to try.** Another kind of node would keep the log's signed `Ended` answers on disk, and a rebuild would check them and put their ids and rows back. That needs a new stored format and a new input for the table, so it needs a format level.

Two other designs were weighed.

| Design | Why not |
|---|---|
| Ids that carry their time, with `unknown` for one from before the log's memory | The id is the caller's own text, such as `order-1`, so this script would still fail. It would help only callers who change their ids, and it needs a signed message that says how far back the log remembers. Eras do not say that, as a power cut begins one and loses no id |
| A mark on the ledger before each order | It would let a repeat say `unknown`. But a rebuild can lose it unless the order waits until it is final, and an immediate order has 2 s. It would also post when each order was placed, and cost a fee. It was not built |

The first of those was [built later](../dated-request-ids.md), and the script now uses ids with dates.
