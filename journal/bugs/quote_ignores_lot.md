# Quotes ignore the lot

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** With a lot of 0.1 ETH, quotes for 0.55555 and 0.025 ETH stood and traded.

**Cause, inferred.** The book checks the lot of the signed size, but not of a setting's amount.

**Test.** `tests/repro/quote_ignores_lot.py`, which is expected to fail.
