# A market order traded late, far outside its slippage

A model found it on real processes, in 0.4.0.

**How it showed.** An order with 0.5% slippage and 2 s to live sold 17% lower, 16 s later.

**Cause.** It waited for its turn in the daemon with no deadline, and read the price only then.

**Fix.** In [the desk](../order-desk.md), calls take no turns. The price and the deadline count from the call's arrival, and the log enforces that deadline.

**Test.** `tests/repro/late_market_order.py`. It also delivers an order after its deadline.
