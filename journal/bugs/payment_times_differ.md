# The two sides of a payment show different times

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** For 8 of 100 payments, they were a second apart, and both were called exact.

**Cause, traced by reading.** The payee reads a time that is rounded to 256 ms, and the payer one that is not.

**Test.** `tests/repro/payment_times_differ.py`, which is expected to fail.
