# A late copy of a sweep fired a stop

A model found this on real processes. A gateway was paused for 0.24 s, and then passed on a `cancel --all` that had long been done. A stop at 1,900 sold at 1,500, while that trader's newer bid of 2,000 was open.

**Cause.** The book takes all of a trader's orders off while a sweep or an imminent timer is in flight, since it cannot tell a replay. They did not count meanwhile.

**Fix.** A paused order leaves an [absence](../absences.md), so stops and takers wait for the verdict.

**Test.** `late_sweep_fires_stop.py` and `they_wait_for_a_verdict_however_long_the_log_is_silent`.

**Cost.** A taker that reaches such an order waits for one round trip to the log.

**Not chosen.** The book could skip sweeps that it has seen judged. But the first copy may have gone through another exchange, or through an earlier leader.
