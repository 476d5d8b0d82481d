# A CCXT stream whose first connection fails loses what follows

A model found it on real processes, in 0.6.0-dev.

**Promise.** C9: after a failed connection, the next call first returns the missed trades and order updates.

**How it showed.** A bot first called `watch_my_trades` and `watch_orders` while its daemon restarted, and both raised `ExchangeNotAvailable`. Its order filled before it called them again. Neither stream told of it.

**Cause, by reading.** In `clients/python/src/veilmarket/ccxt/streams.py`, `Trades.follow` and `Orders.catch_up` take their starting point at the first connection that succeeds. `Events.opening` returns at once for a failed task and does not start it again, so `trader` in `pro.py` lets the order go ahead.

**Fix.** An order, edit or cancel first starts again each stream that has never connected, and waits for it. A fill from before any connection is still not told, but the bot has had an error for that time.

**Test.** `tests/repro/unopened_stream_drops_trades.py`.

**Cost.** None.
