# A flipped bit in the wallet's archive hides a fill

A model found it on real processes, in 0.5.0.

**How it showed.** After 6 of 20 flips in the archive's keys, the repeat of a filled order listed no fills. No order traded twice.

**Cause, traced by reading.** The archive authenticates the values that it finds, so a damaged key reads as a missing one.

**Fix.** The archive is opened with redb's own check of every page's checksum, and a failure names the file. A cancel then runs on a copy of the desk that has no archive, and an exit needs no desk.

**What is still open.** The check covers only a file of up to 16 MiB, and only at a start. Checking every size made a crashed daemon read 205 MB before it cancelled its quotes, which `old_calls_delay_crash_cancel.py` forbids. The cure is a check of each page as it is read, which redb lacks. That needs a storage backend with checksums of its own, and so a new format.

**Test.** `tests/repro/flipped_key_hides_fill.py`.
