# A cancel by `clientOrderId` missed an order that was waiting

A model found it on real processes, in 0.5.0.

**How it showed.** The cancel raised `OrderNotFound`, and the order then opened and sold.

**Cause.** The client first looked the order up, and the daemon did not count calls that it had yet to decide.

**Fix.** `POST /cancel` takes the order's request id as `placed_as`, and the log bars that id. A look-up also waits for such a call, or says that it cannot tell.

**Test.** `tests/repro/ccxt_cancel_misses_waiting_order.py`.

**Cost.** A `clientOrderId` that is cancelled before its use can no longer place an order.
