# A killed hard cancel reran as refused, though it took effect

A model found it on real processes, in 0.4.0.

**How it showed.** It happened on a device that had not placed the order.

**Cause.** It was not traced, as that code was to be replaced.

**Fix.** [The log's table](../order-table.md) keeps an id's outcome, and the rerun reads it there.

**Test.** `tests/repro/killed_hard_cancel_refused.py`.

The finding named no moment for the kill. The script tries eight cases, and release 0.4.0 passes them too, so it guards the promise without showing the old fault.
