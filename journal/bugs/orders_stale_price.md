# `orders` showed a quote at a price that it had left

Found by a model, testing the released code on real processes.

**How it showed.** A quote stood at 1950, and `orders` said 2100.

**Cause.** The wallet never took a report's price.

**Fix.** It does for an open order that it did not sign. The daemon's `/orders` leaves such a quote out unless `all` is set.

**Tests.** `tests/repro/orders_stale_price.py`.

**Cost.** None.
