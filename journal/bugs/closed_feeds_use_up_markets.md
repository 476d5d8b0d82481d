# Closed feeds used up a daemon's 1,024 markets

A model found it on real processes, in 0.4.0.

**How it showed.** New feeds were refused, and after a change of leader an open one went stale in silence.

**Cause.** The daemon never stopped watching a market, and dropped the refusals.

**Fix.** A stream gets every market's best prices, so there is no list to use up.

**Test.** `tests/repro/closed_feeds_use_up_markets.py`.
