# An order was reported as open, and then ended while it waited to enter

A model found this on real processes, as a regression of [the wait for inherited quotes](failover_passes_slow_maker.md). `buy` said `open`, and the order then ended untraded as `would_take`.

**Cause.** A desk signs an order without fees if it seems not to cross, and counts it as resting after a second. A new leader could now keep it waiting for four, and by then nobody would sign it again.

**Fix.** An order with no fees waits for 200 ms at most, and then enters even out of turn. It cannot take, so the takers ahead of it lose nothing.

**Test.** `open_order_dies_in_line.py`, `idle_mandate_kills_open_order.py` and `an_order_with_no_fees_enters_soon_even_behind_a_taker_that_waits`.

**Cost.** As in 0.5.0, such an order can rest across a slow maker's quote, which is then refused as `would_take`.

**Not chosen.** A longer wait in the desk would not help wallets of 0.5.0.
