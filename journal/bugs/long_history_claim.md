# A restored long history counted a claim twice

A model that did not write the code found it.

**How it showed.** A restored wallet with over 8,192 entries listed a claim both as an exit and as a payment.

**Cause.** The claim's entry came last, after its movements had been listed as unexplained.

**Fix.** Claims are matched with the statement before any row is listed, by the whole note's contents, and each payment is used once. A claim's row goes by its block.

**Tests.** `tests/repro/long_history_claim.py`, and the test in `claims.rs`.

**Cost.** A wallet that has claimed reads all of its history files for each listing.
