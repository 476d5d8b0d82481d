# `watch_orders` loses orders if its feed opens and its first list fails

A model found it on real processes, in 0.6.0-dev.

**Promise.** C9: after `ExchangeNotAvailable`, the next call first returns the missed order updates. The manual adds that an order makes a stream that has not begun try again.

**How it showed.** The gateway hung while a bot first called `watch_orders`, which raised `ExchangeNotAvailable`. The gateway came back, and the bot's own order sold 1 ETH. `watch_orders` never told of that order.

**Cause, by reading.** In `clients/python/src/veilmarket/ccxt/streams.py`, `Events.feed` resolves `_opened` as soon as the socket opens, but `Orders.catch_up` sets its starting point, `past`, only once both lists are `up_to_date`. If they are not, `Events.opening` no longer restarts the stream before an order. The next `catch_up` then puts every order that has ended meanwhile into `past`. The fix of `unopened_stream_drops_trades` covers only a failure to connect.

**Fix.** The stream notes which orders have ended before it counts as begun. [The stream of trades had the same fault](stream_start_loses_news.md).

**Test.** `tests/repro/ccxt_first_list_loses_order.py`.
