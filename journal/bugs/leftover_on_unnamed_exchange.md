# A daemon that restarted with another exchange's URL forgot its quotes

A model found it on real processes at 6509d22. Every cancel gave 200, and the crashed daemon's quote then sold on the first exchange.

**Cause.** The wallet's list of exchanges had only those with tracked orders, and quotes are not tracked.

**Fix.** A daemon's exchange goes on that list when it first takes a note for a quote. A daemon drops none from the list while an earlier one's quotes may stand.

**Test.** `tests/repro/leftover_on_unnamed_exchange.py`.

**Cost.** After a crash, cancels of all and the timer fail while the old exchange is away, for up to 50 minutes. At first they did so [after an orderly stop too](orderly_stop_needs_old_exchange.md).

**What remains.** Another command that runs in between, and does not name the first exchange, drops it from the list. To prevent that, the list would have to store an expiry. See also [a cancel by name](cancel_by_name_misses_leftover.md).

**Since the order table.** Cancels and timers go to the log, and need no exchange. `tests/repro/cancels_need_absent_exchange.py` and `tests/repro/new_setting_leaves_old_quote.py` check that.
