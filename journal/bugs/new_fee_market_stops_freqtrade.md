# A new market in FEE stopped freqtrade

A model found this in 0.7.0. It stopped with coins and no stop.

**Cause.** It asked for the tickers of swaps, and `NotSupported` is fatal to it.

**Fix.** `fetch_tickers` takes `type`, and has no tickers for any but `spot`.

**Test.** `tests/repro/new_fee_market_stops_freqtrade.py`.
