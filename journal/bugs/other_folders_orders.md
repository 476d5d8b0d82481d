# A folder said what it could not know of another's orders

A model found these three on real processes. `tests/repro/other_folders_orders.py` plays them.

| How it showed | Cause | Fix |
|---|---|---|
| Another device listed a quote that had traded its whole amount as open. It also showed its limit as its price, and up to four times its amount | Only the exchange's leader knows how a quote stands, and the device had asked only the log | It sends the exchange a `Look`. With no answer in a second, the quote is `unknown` |
| A restored folder called the repeat of a `replace` `refused`, once the old order had been over for a minute | The command needs the old order's market to read its price, and took "no terms" for "no such order" | It looks for the order that the request id has placed. If that has lost its terms too, the outcome is `unknown`, and names it |
| With the operator down, a restored folder counted the funds of open orders as `available` | It subtracted the orders that it knew, which were none | Nothing is `available` while the operator is down |

`orders ID` had the second fault too. It now says that another folder has placed the order, if the log remembers the id or the order has traded.

**Dropped.**

- Cancelling a quote once it has traded its amount. Each refill would then need a signature, and the price and amount would still be wrong.
- Counting only notes that no exchange has seen as available. An order can stand on any note with no move, so that bounds nothing.
- Saving the log's bare word of an ended order in the history. A later repeat of its call, which brings the terms, would then get none.

`another_device_shows_a_quote_as_its_exchange_has_it_or_says_that_it_cannot_know` in `crates/order-sim` covers the first in more detail.
