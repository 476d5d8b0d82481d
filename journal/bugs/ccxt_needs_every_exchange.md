# One exchange's outage stops CCXT bots in every market

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** With an unrelated exchange down, a new bot could neither read its balance nor trade, and `watch_ticker` failed.

**Cause, traced by reading.** The client loads each market's rules with its book, which needs that market's exchange. Its stream also gives up when any exchange is silent.

**Test.** `tests/repro/ccxt_needs_every_exchange.py`, which is expected to fail.
