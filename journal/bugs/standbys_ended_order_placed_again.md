# An order that a standby had placed and ended on another exchange was placed again

A model found it by reading. A script showed it.

**How it showed.** An order was lost on its way. A standby placed its request id on another exchange, and cancelled it. The first folder's rerun placed it again. If it had filled instead, that folder's `orders --all` left it out.

**Cause.** The folder had the id as rejected, and skipped the reports of ended orders that it already knew.

**Fix.** Any exchange's report is news for an order that is rejected here.

**Test.** `tests/repro/standbys_ended_order_placed_again.py`.

**Cost.** None.
