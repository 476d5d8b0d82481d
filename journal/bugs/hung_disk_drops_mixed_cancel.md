# A hung disk drops a cancel that shares its call with a setting

A model found it on real processes, in 0.5.0.

**How it showed.** A call cancelled an ask and moved a bid. It got 503, and the ask then sold.

**Cause, traced by reading.** A daemon that cannot save turns the whole call away, although a cancel alone needs no disk.

**Fix.** The wallet sends such a call's cancels by themselves, and answers `unknown`. The desk had the same fault when a call's settings waited for the sequencers, and now cancels at once there too.

**Test.** `tests/repro/hung_disk_drops_mixed_cancel.py`. The simulator has `a_cancel_does_not_wait_with_the_settings_of_its_call`.
