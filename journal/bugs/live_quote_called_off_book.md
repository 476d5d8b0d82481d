# A quote that could trade was called off the book

A model found it on real processes, in 0.5.0.

**How it showed.** A daemon that was cut off gave its ask as `off_book`, and the ask then sold.

**Cause.** That status stood for any quote without an acknowledgement.

**Fix.** A quote is off the book only if it was never offered or a leader has shown that. Otherwise it is `unknown`.

**Test.** `tests/repro/live_quote_called_off_book.py`, and `crates/order-sim/tests/orders/settings.rs`. An older test of the simulator expected `OffBook` just after a leader was lost, which was this bug, and now expects `Unknown`.

**Cost.** A quote is `unknown` for a moment at each setting, where it was `off_book`.
