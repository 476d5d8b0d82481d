# A flipped bit in the wallet's archive hides a fill

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** After 6 of 20 flips in the archive's keys, the repeat of a filled order listed no fills. No order traded twice.

**Cause, traced by reading.** The archive authenticates the values that it finds, so a damaged key reads as a missing one.

**Test.** `tests/repro/flipped_key_hides_fill.py`, which is expected to fail.
