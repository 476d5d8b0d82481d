# A hung disk drops a cancel that shares its call with a setting

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A call cancelled an ask and moved a bid. It got 503, and the ask then sold.

**Cause, traced by reading.** A daemon that cannot save turns the whole call away, although a cancel alone needs no disk.

**Test.** `tests/repro/hung_disk_drops_mixed_cancel.py`, which is expected to fail.
