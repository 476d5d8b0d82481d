# The page never asked for the outcome of a call that was cut off

A model found this in 0.7.0. A tab was closed during an order. After 30 s the page said for good that the outcome was unknown.

**Cause.** It asked only about calls with a saved doubt, and one that was cut off in its first attempt had none.

**Fix.** A tab that gets such a call's lock knows that nobody is sending it, and saves that as its doubt.

**Test.** `tests/repro/closed_page_never_asks_outcome.py`.
