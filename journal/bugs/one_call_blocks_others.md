# One order that cannot be funded holds up the others

A model found it on real processes, in 0.5.0.

**How it showed.** A large order needed funds on the note of a quote in a halted market. It got 503, and so did a small one behind it.

**Cause, traced by reading.** Those funds count as available, so the order stays at the head of its asset's queue until its deadline.

**Fix.** The whole note of an order in a halted market now counts as in orders. A call that waits for funds at an exchange which is out of reach keeps its place, but others may pass it.

**Test.** `tests/repro/one_call_blocks_others.py`. The simulator has `an_order_that_waits_for_funds_at_a_lost_exchange_holds_up_no_other`.
