# `watch_orders` failed for good after an order that never opened

A model found it on real processes, in 0.5.0.

**How it showed.** After the daemon's restart, every call raised `OrderNotFound`.

**Cause.** The stream had listed a waiting order as open, and asked for it at each reconnection.

**Fix.** An order that the wallet no longer knows is told as `rejected`, and dropped. The feed says nothing of such an order, so this happens only at a reconnection.

**Test.** `tests/repro/ccxt_watch_orders_stuck.py`.
