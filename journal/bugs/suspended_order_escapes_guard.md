# A suspended order outlived cancel on disconnect

A model found it on real processes, in 0.5.0.

**How it showed.** A feed opened while an order was suspended. The daemon died, the operator resumed orders, and the order sold.

**Cause.** A suspended row counted as covered.

**Fix.** A feed opens only when no row or unanswered ticket of the daemon lacks the guard. That includes an order that is on its way, and one whose cancel is not confirmed.

**Test.** `tests/repro/suspended_order_escapes_guard.py`, and `a_guard_does_not_count_while_an_order_that_lacks_it_is_on_its_way` in the order simulator.

**Cost.** The feed gets 503 until such an order is resumed, replaced or cancelled.
