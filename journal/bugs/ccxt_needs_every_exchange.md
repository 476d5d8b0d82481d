# One exchange's outage stops CCXT bots in every market

A model found it on real processes, in 0.5.0.

**How it showed.** With an unrelated exchange down, a new bot could neither read its balance nor trade, and `watch_ticker` failed.

**Cause, traced by reading.** The client loads each market's rules with its book, which needs that market's exchange. Its stream also gives up when any exchange is silent.

**Fix.** The client reads rules from `GET /rules`, which needs no exchange. When the feed reports a silent exchange, a stream of prices asks for the books of its own markets, and fails only if one of those fails. A `/book` with empty prices was weighed and dropped, as it would say that no order rests.

**Test.** `tests/repro/ccxt_needs_every_exchange.py`.

**Cost.** One more route. A stream whose own exchange is lost fails after one more call.
