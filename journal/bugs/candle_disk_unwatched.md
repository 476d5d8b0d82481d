# The candles' disk is not in the metric of free space

A model found it on real processes, in release 0.7.0.

**How it showed.** With `candles.dir` on a disk of 64 MiB, `veil_disk_free_bytes` said 10,231 MiB.

**Cause and fix.** The exchange never told its monitor of that folder, and now does.

**What remains.** Candles are dropped below 4 GiB, and the alerts count from 2 GiB. Between the two, only the log warns.

**Test.** `candle_disk_unwatched.py`.
