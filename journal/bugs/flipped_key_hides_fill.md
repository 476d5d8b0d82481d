# A flipped bit in the wallet's archive hides a fill

A model found it on real processes, in 0.5.0.

**How it showed.** After 6 of 20 flips in the archive's keys, the repeat of a filled order listed no fills. No order traded twice.

**Cause, traced by reading.** The archive authenticates the values that it finds, so a damaged key reads as a missing one.

**Fix.** The archive is opened with redb's own check of every page's checksum, and a failure names the file. A cancel then runs on a copy of the desk that has no archive, and an exit needs no desk.

**The second fix.** That check covered only a file of up to 16 MiB, and only at a start. Checking every size made a crashed daemon read 205 MB before it cancelled its quotes, which `old_calls_delay_crash_cancel.py` forbids.
A storage backend now checks each page as it is read, against a CRC in a second file. That file is derived. If it is missing, is of another state of the tree, or disagrees with a page, redb's whole check decides at the next start, and the file is made again.
A cancel that meets the damage goes on with a copy of the desk.

**Weighed and dropped.** Checksums inside the tree's file need a conversion, and a new format. Linking each value to the next key proves absence, but doubles the writes and stops no panic.

**Cost.** Each filing syncs a second file, of a thousandth of the size. The first start after the upgrade reads the whole tree twice.

**Tests.** `tests/repro/flipped_key_hides_fill.py`, `tests/repro/large_past_damaged.py`, and those in the wallet's `pages.rs`.
