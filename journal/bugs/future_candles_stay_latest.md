# Candles with a wrong date stay the latest

A model found it on real processes, in release 0.7.0.

**How it showed.** After `set-date-back`, the latest candle was one of the next day, and was called up to date. Freqtrade took it for the present.

**Cause.** A page had no bound at the log's time, and nothing removed such candles.

**Fix.** A page ends at the log's time. Each member erases the future samples of today and tomorrow, before real ones are joined to them. Erasing all later days at once was rejected, as a clock that is far behind would then erase the whole year.

**What remains.** Such candles survive if no member runs on their day or the day before.

**Tests.** `future_candles_stay_latest.py` and `samples_from_the_future_are_dropped_before_real_ones_join_them`.
