# A flipped bit in the wallet's archive hides a fill

A model found it on real processes, in 0.5.0.

**How it showed.** After 6 of 20 flips in the archive's keys, the repeat of a filled order listed no fills. No order traded twice.

**Cause, traced by reading.** The archive authenticates the values that it finds, so a damaged key reads as a missing one.

**Fix.** The archive is opened with redb's own check of every page's checksum, and a failure names the file. A cancel then runs on a copy of the desk that has no archive, and an exit needs no desk.

**Cost.** Starting the desk reads the whole file, so that grows with the wallet's past. A check of each page as it is read would avoid that, but redb has none. Damage that comes while a daemon runs is certain to be found only at its next start.

**Test.** `tests/repro/flipped_key_hides_fill.py`.
