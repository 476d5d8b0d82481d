# `watch_orders` listed a quote and never told of its end

A model found it on real processes, in 0.5.0.

**How it showed.** A quote that had sold stayed open in the stream.

**Cause.** The stream began with the list of all orders, which has the quotes, and ignored the feed's messages about quotes.

**Fix.** It takes its open orders from the list that has no quotes. The API does not mark a quote that has ended, so one may still be told as an ended order after a reconnection.

**Test.** `tests/repro/ccxt_quote_never_ends.py`.

**Cost.** Each connection reads two lists.
