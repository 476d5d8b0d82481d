# One setting of a quote sold its amount twice

A model found it on real processes at 4594b78. A quote moved within its `limit`, a taker bought it, and the exchange's leader died before its answer arrived. The call gave 200, and 2 ETH were sold for 1.

**Cause.** The client sent the repricing again. The exchange looked for repeats only among open orders, and answered `Overtaken`. The daemon took that for "never moved", and placed the whole amount.

**Fix.** The exchange knows a repeated repricing by the revision of the order, open or ended. It does so where it knows a repeated placement, before it looks at the lease. Only the answer changes, so old logs replay as before.

**Tests.** `tests/repro/resent_move_sells_twice.py`, and `a_repricing_goes_to_the_back_and_a_late_or_repeated_one_changes_nothing` in `veil-exchange`.

**Cost.** One look-up for each repricing.
