# An older setting undid a newer one

A model found it on real processes, in 0.5.0.

**How it showed.** A paused daemon got four calls about one name. After it woke, the ask stood at an earlier call's price, even when the last call was a cancel.

**Cause.** Calls reached the desk in the order in which their tasks ran, and it never compared their arrivals.

**Fix.** The desk keeps the latest arrival for each name. An older change touches nothing, and is answered once the newer one has taken effect. Calls for the dead man's timer had the same fault, and an older one now repeats the newer.

**Test.** `tests/repro/older_setting_wins.py`, and `crates/order-sim/tests/orders/arrivals.rs`.

**Cost.** The kernel dates calls in ticks of up to 10 ms, so two calls on different connections that are closer than that have no order.
