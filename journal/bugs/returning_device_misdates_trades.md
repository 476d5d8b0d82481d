# A device that catches up gives trades wrong times

A model found it on real processes, in 0.5.0.

**How it showed.** About ten of 200 trades were up to 39 s late, and their times were called exact.

**Cause, inferred.** The wallet counts as caught up while the desk still follows some notes, so what the desk then finds is dated with the present.

**Fix.** The wallet dated an action with the present if it turned up within five seconds of a look that had lacked it. That guess is gone. A row's time now comes only from its legs, its exchange or the order table.

**Cost.** A first fill that none of those dates has `approximate_time`. Rows that 0.5.0 has already saved with a guess keep it, as nothing tells them apart.

**Test.** `tests/repro/returning_device_misdates_trades.py`.
