# A trader can stall a market, or fill the book, cheaply

A model found it by reading, after the free forms had been closed.

**Cause.** Only a chain's first link is checked on arrival, and a busy trader's orders not even that. The matches that build on a bad one wait a second at the operator.
Room in the book costs only a note for each order.

**Open.** No fix was tried. Checking every link would make an order up to 256 times as dear to take, which is an attack of its own. Ending the orders that are furthest
from the market to make room would let the same trader end honest ones.

**Test.** `orders_that_never_trade_cannot_keep_another_trader_off_the_book` is expected to fail. The stall has no test.
