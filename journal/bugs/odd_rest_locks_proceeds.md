# An order's odd rest locks its proceeds

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A reversed order left an ask with no multiple of the lot. Its 5,100 USDC were `available`, but a withdrawal and a purchase failed.

**Cause, inferred.** The desk frees proceeds by replacing the row, and the book holds that replacement to the lot.

**Test.** `tests/repro/odd_rest_locks_proceeds.py`, which is expected to fail.
