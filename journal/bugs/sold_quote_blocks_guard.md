# A sold-out quote kept cancel on disconnect from starting

A model found it on real processes, in 0.5.0.

**How it showed.** Every such feed got 503, although nothing was listed as open.

**Cause.** The quote's row had to be signed anew under the guard, but had nothing left to sign for.

**Fix.** The desk cancels that row.

**Test.** `tests/repro/sold_quote_blocks_guard.py`, and `a_quote_that_has_sold_out_keeps_no_guard_from_starting` in the order simulator.

**Cost.** The name's next setting gets a new id.
