# A quote sold after its setting was refused and its cancel was done

A model found it on real processes, in 0.5.0.

**How it showed.** A daemon that was cut off turned an ask into a bid, and then cancelled the name. The ask still sold.

**Cause.** The new order took the name, and gave it up when it failed, while the old order was still open.

**Fix.** An order stays until the one that had its name before has gone, so no call about the name is answered sooner. `GET /quotes` lists both.

**Test.** `tests/repro/refused_setting_leaves_old_quote.py`, and `crates/order-sim/tests/orders/settings.rs`.

**Cost.** Such calls are `unknown` until the sequencers answer.
