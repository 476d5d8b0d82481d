# A feed keeps the price of a market's former home

A model found it on real processes, in 0.5.0.

**How it showed.** After `operator market --home`, `/book` had an ask of 3,000 for 15 s, and the feed still had 2,000.

**Cause, traced by reading.** The daemon announces a price only when an exchange changes it, and not when the market changes its exchange.

**Fix.** When the directory changes, the daemon announces the prices of each market that has a new home, even if it is empty there.

**Test.** `tests/repro/feed_keeps_old_home_price.py`.
