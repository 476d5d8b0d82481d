# A CCXT stream whose first read fails loses news

A model found it by reading.

**How it showed.** `watch_my_trades` lost the fills of an outage that began during its first read of `/fills`. If the first list of `watch_orders` failed, the orders that ended before its next try counted as old.

**Cause.** Each stream let the bot's orders go ahead once its feed was open, and only then found out where it stood.

**Fix.** The feed's `status` gives `last_fill`, so the trades need no read. The orders note which have ended before the stream counts as begun, and a stale list will do for that.

**Cost.** A call that follows the first `watch_orders` at once waits for one list.

**Also mended.** `fetch_my_trades` repeated a late fill for ever if the bot had gone back for one late fill, and then kept its `since` for a still earlier one.

**Tests.** `clients/python/tests/test_stream_starts.py` and `test_late_fills.py`.
