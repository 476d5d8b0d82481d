# A member that was once paused ended a connected trader's orders

A model found this on real processes. An exchange's leader was paused for 6 s. When it led again much later, it ended a connected trader's orders as `disconnected`.

**Cause.** It woke in the belief that it still led, and saw every guard lapse. It kept that decision after its term had ended.

**Fix.** When a term ends, the book forgets every decision to end an order, except for the cancels that it has heard. The next term decides again from the rows.

**Test.** `stale_guard_ends_orders.py` and `a_leader_that_was_paused_forgets_what_it_decided_as_it_woke`.

**Cost.** None is known. A guarded order does not stand in a new term until its guard is heard.
