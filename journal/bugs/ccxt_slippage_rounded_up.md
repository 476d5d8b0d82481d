# The CCXT client rounded a price past its limit

A model found it on real processes, in 0.5.0.

**How it showed.** With a tick of 0.1, a purchase at 10 with 0.5% slippage paid 10.1. A limit of 0.506 paid 0.51.

**Cause.** Prices went to the nearest tick, whatever the side.

**Fix.** Orders and edits round a purchase down and a sale up, and a trigger so that it cannot fire early. A float is first rounded to 13 digits, so that the error of its arithmetic does not cost a tick.

**Test.** `tests/repro/ccxt_slippage_rounded_up.py` and `tests/repro/rounds_past_limit.py`. `test_prices_round_in_their_owners_favour` covers edits and stops.
