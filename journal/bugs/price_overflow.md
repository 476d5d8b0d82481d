# Prices of tokens with 18 decimals were wrong

A model that did not write the code found it.

**How it showed.** A trade at 0.9987 showed as 0.0000000276.

**Cause.** A product of 10^28 and the numerator saturated at 2^128.

**Fix.** Prices are written by long division. `deposit all` of 2^64 base units or more, which took less in silence, is refused.

**Tests.** `tests/repro/price_overflow.py`, and the tests in `market.rs` for 0 to 19 decimals and in `funding.rs`.

**Cost.** Nothing measurable.
