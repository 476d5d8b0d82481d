# Candles of a wrong date came back when that date came

A model found it, while it tested the fix that drops such candles.

**How it showed.** After `set-date-back` they were only hidden, and were later joined to the real ones.

**Cause.** That command starts a later cycle, so the log's time still rises. The fix compared whole times, and its unit test kept to one cycle.

**Fix.** It compares dates.

**What remains.** By reading, a member that is down until the wrong date has passed still brings such candles back.

**Tests.** `samples_from_the_future_are_dropped_before_real_ones_join_them` and `future_candles_never_erased.py`.

**Cost.** None.
