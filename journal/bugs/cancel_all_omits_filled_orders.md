# A cancel of all listed only 256 of its 400 orders

A model found it on real processes, in 0.4.0.

**How it showed.** It gave no warning, so the fills that it showed were too few.

**Cause.** The wallet dropped the errors of its later look-ups, and called the rest whole.

**Fix.** In [the log's table](../order-table.md), a sweep answers for each row that it ends, and its reply counts them.

**Test.** `tests/repro/cancel_all_omits_filled_orders.py`.

Release 0.4.0 loses that race only some of the time, and passed the script in one run on three busy cores.
