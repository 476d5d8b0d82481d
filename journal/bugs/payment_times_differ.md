# The two sides of a payment show different times

A model found it on real processes, in 0.5.0.

**How it showed.** For 8 of 100 payments, they were a second apart, and both were called exact.

**Cause, traced by reading.** The payee reads a time that is rounded to 256 ms, and the payer one that is not.

**Fix.** The payer of an invoice and the taker of an offer show the moment that they told the other side. That happens when the rows are listed, so it covers those that are already saved.

**Cost.** Their time can be an eighth of a second off, so an old row can move by one second.

**Test.** `tests/repro/payment_times_differ.py`, and `both_sides_of_a_swap_read_the_same_moment`.
