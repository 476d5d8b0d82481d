# A quote ended after 32,768 settings

A model found it on real processes, in 0.5.0.

**How it showed.** A quote that was signed anew at each setting was then refused for too few funds.

**Cause.** An order has 2^15 generations, but a quote took a new id only after 60,000 signatures.

**Fix.** It takes one after 30,000.

**Test.** `tests/repro/quote_runs_out_of_rows.py`.

**Cost.** None is known.
