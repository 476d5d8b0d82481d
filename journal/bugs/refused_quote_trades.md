# A setting was refused although it had traded

A model found it on real processes, in 0.5.0.

**How it showed.** An ask that was lowered and enlarged sold at its new price, and was then refused as `would_take`.

**Cause.** The old row stands at the new price while a larger one is signed. Any later failure was reported as that of the whole setting.

**Fix.** When a quote ends, its setting is done if it has traded, and refused otherwise. A setting that was sent also no longer shares the failure of the one after it. Keeping the old row off the book was weighed, but the quote would lose its place at every renewal.

**Test.** `tests/repro/refused_quote_trades.py`, and `crates/order-sim/tests/orders/settings.rs`.

**Cost.** A setting can be done while its quote has ended with only a part traded.
