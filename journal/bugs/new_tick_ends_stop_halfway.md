# A new tick ends a triggered stop halfway

A model found it on real processes, in 0.7.0.

**How it showed.** A stop at 1,799.50 met 150 bids after the tick had become 1, and ended after 128.

**Cause.** The row for its rest replaces none, so the book checked it as a new order.

**Fix.** Every member remembers what the latest 16,384 rows to run out of fees had left, and spares a next row with just those terms.

**What is left.** An image does not have that memory. So the rest is still refused if every member restarts between the two rows, and the rules have changed too.

**Test.** `tests/repro/new_tick_ends_stop_halfway.py`. The simulator has `a_new_tick_spares_the_rest`.
