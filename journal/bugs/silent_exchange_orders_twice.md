# A standby placed a request's order again while the first exchange was down

A model found it by reading. A script showed it.

| How it showed | Cause | Fix |
|---|---|---|
| The order rested on both exchanges | The standby found the request's first id barred, took it for lost, and went on to the next. But the first folder had barred it, to place it on the exchange that was now silent | An id that never arrived counts as used up only once every exchange has barred it. Until then the request is `unknown` |
| The standby said `refused`, though the order stood | Its funds were in that very order's note | If a note that another device made for an order would have been enough, and an exchange is silent, the request is `unknown` |
| A sale of `all` rested twice | The standby sold the rest, which had another size and so another id | The same, if any such note holds the asset |

**Test.** `tests/repro/silent_exchange_orders_twice.py`.

**Cost.** While an exchange is silent, those requests stay `unknown`, as does one whose own order was lost on its way. Other requests go on. Each earlier id takes one more round trip.

**Open.** See [what two folders cannot agree on](folders_disagree_on_order.md).

**Since the order table.** The log decides each id for all exchanges. `tests/repro/silent_exchange_orders_twice.py` asks for the first order where it accepted `unknown`.
