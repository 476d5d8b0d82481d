# Freqtrade replaced the same trailing stop again and again

A model found this in 0.7.0. It had seven stops at one price in 40 s, and paid for each.

**Cause.** Its trigger was rounded down to the present tick, so it always found the stop too low.

**Fix.** The exchange object shows the trigger that was asked for, as no price lies between the two. Sending it unrounded was rejected, as the wallet cannot hold eight decimals of a price for a token with 18. A restarted bot moves its stop once.

**Test.** `tests/repro/freqtrade_replaces_stop_for_ever.py`.
