# An order with no limit on fills ends after 64

A model found it on real processes, in 0.5.0.

**How it showed.** A purchase of 1,000 FEE took one ask, and rested with its wallet closed. It ended as `out_of_fills` with 936 unbought.

**Cause, inferred.** Such an order is signed for only as many steps as it holds fees for. Its fills as a maker use those steps too.

**Fix.** Once such an order has taken what it can, the desk signs its rest as a row that pays no fees, and so needs no limit on steps. The call is answered after that.

**Cost.** Those orders take one more round trip to the log.

**Test.** `tests/repro/order_ends_after_64_fills.py`.
