# A trader could stall a market, and can fill the book, cheaply

A model found it by reading, after the free forms had been closed.

**Cause.** Only a chain's first link was checked on arrival, and a busy trader's orders not even that. A false note, or a match that builds on a forged link, waits a second at the operator.
Room in the book costs only a note for each order.

**Fix of the stall.** Every new order's note and first link [are checked](quote_on_note_spent_by_command.md). Once a market has had a forged link, the engine checks each link there before it makes a match, until an hour has passed without
another. So a forger gets one second an hour.

**Cost.** Those checks take about 130 µs a fill on the engine's thread, by the earlier measurements, which more than doubles its work. A forger can keep them on.

**Not taken.** Checking every link on arrival makes an order up to 256 times as dear to take. Not waiting for the matches behind a refused one loses fills: the same link can make the same note in a new match, and wake them.

**Open: the full book.** Keys are free, so the exchange cannot tell one trader with a million notes from a million traders. A full book must then turn an order away or end one, and every rule that we tried on paper is worse than today's:

| Rule | Why it fails |
|---|---|
| Keep room for traders with no order | Each order comes under a new key |
| End the oldest order, or one at random | Placing again is free, so the filler ends everyone's resting orders within minutes |
| End the order that is furthest from its market | The filler quotes the best price in markets of its own |

Only rent for resting orders, or accounts, would tell them apart. Both change the product.

**Tests.** `after_one_forged_link_no_match_of_its_market_is_sent_with_another`. `orders_that_never_trade_cannot_keep_another_trader_off_the_book` is expected to fail.
