# A device that catches up gives trades wrong times

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** About ten of 200 trades were up to 39 s late, and their times were called exact.

**Cause, inferred.** The wallet counts as caught up while the desk still follows some notes, so what the desk then finds is dated with the present.

**Test.** `tests/repro/returning_device_misdates_trades.py`, which is expected to fail.
