# In a market with a lot, four small trades ended a large quote

Found by a model, testing the released code on real processes.

**How it showed.** A quote of 5 ETH ended with 0.014 traded.

**Cause.** Its exact rest was off the lot, and was refused.

**Fix.** The rest of a quote, or of a replaced order, is rounded down to the lot.

**Tests.** `tests/repro/lot_ends_large_quote.py`.

**Cost.** A refill asks for the market's rules.
