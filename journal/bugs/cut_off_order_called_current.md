# A daemon that was cut off called a sold order open

A model found it on real processes, in 0.5.0.

**How it showed.** Both reads of one order gave it as open and unfilled, and one said that it was up to date.

**Cause.** They ignored a failed catch-up if the order was known.

**Fix.** An order that has not ended is then `unknown`.

**Test.** `tests/repro/cut_off_order_called_current.py`. An older test expected `open` from `orders ID` with every gateway down, which was this bug. It now expects `unknown`, and `open` once a gateway is back.

**Cost.** None is known.
