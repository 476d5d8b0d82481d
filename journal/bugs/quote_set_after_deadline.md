# A setting that timed out traded 20 s later

A model found it on real processes, in 0.5.0.

**How it showed.** Its exchange was down at the call, and the daemon sent the price when it came back.

**Cause.** Only a setting that needed a new row was given up at its deadline.

**Fix.** Any setting that is not confirmed by then cancels its quote in the log.

**Test.** `tests/repro/quote_set_after_deadline.py`, and `crates/order-sim/tests/orders/settings.rs`. An older test waited for a setting to reach the book after its call had timed out, which was this bug. It now requires that the quote ends, and that the repeat is refused and leaves a newer quote alone.

**Cost.** A quote that is set during an outage of over 10 s ends. A `Set` carries no deadline of its call, so one that is already on its way can still stand until the cancel arrives.
