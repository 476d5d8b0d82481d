# An enlarged quote ended as filled

A model found it on real processes, in 0.5.0.

**How it showed.** An ask was raised from 1 ETH to 20 while a taker bought up its old row. The setting was done, and the rest never reached the book.

**Cause.** The desk retired an order whenever its row ended.

**Fix.** If the row fills, expires or runs out of steps while a setting is under way, the desk signs the next generation for the rest. A setting that is cancelled before it was ever sent is refused.

**Test.** `tests/repro/enlarged_quote_ends_as_filled.py`, and `crates/order-sim/tests/orders/settings.rs`.

**Cost.** None is known.
