# An order's odd rest locks its proceeds

A model found it on real processes, in 0.5.0.

**How it showed.** A reversed order left an ask with no multiple of the lot. Its 5,100 USDC were `available`, but a withdrawal and a purchase failed.

**Cause, inferred.** The desk frees proceeds by replacing the row, and the book holds that replacement to the lot.

**Fix.** The book spares a replacement whose size is what the old order has left. Only a new price must be on the tick.

**Test.** `tests/repro/odd_rest_locks_proceeds.py`. The book has `the_lot_binds_a_new_amount_and_spares_what_fills_have_left`.
