# The latest candles are those of a wrong date

A model found it on real processes, in release 0.7.0.

**How it showed.** After `set-date-back`, the last candle started 48 hours in the future, and was called up to date.

**Cause and fix.** Those of [`future_candles_stay_latest`](future_candles_stay_latest.md).

**Test.** `candles_stay_ahead.py`.
