# CCXT's streams missed an order that was sent as they started

A model found it on real processes, in 0.5.0.

**How it showed.** A bot began `watch_my_trades` and `watch_orders`, and then bought. In most starts they never told of it.

**Cause.** Each took its starting point from a slow read, and dropped what had happened by then.

**Fix.** A stream starts when its feed opens, which it does first, and publishes all that the feed brings. The bot's own orders, edits and cancels wait for that moment.

**Test.** `tests/repro/ccxt_stream_misses_first_trade.py`.

**Cost.** A call that is made while a stream first starts waits for one handshake.
