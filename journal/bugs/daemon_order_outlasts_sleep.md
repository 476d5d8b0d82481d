# A daemon's waiting order trades when its machine wakes

A model found it on real processes, in 0.7.0.

**How it showed.** An order waited for a link, the machine slept for 40 s, and the order then filled.

**Cause.** `Instant` and `performance.now()` stand still in a sleep. So the call looked a second old on waking, and got a date and a deadline after the sleep.

**Fix.** The desk's clock adds what `CLOCK_BOOTTIME` has gained on `Instant`. The exchanges' last words age by the same time, so their prices are not shown after a sleep. The desk also notes a call's date when it takes it, which holds even if no clock counts the pause.

**Cost.** A call that comes within 0.1 s of waking may count as one from before the sleep, and fail with `deadline`.

**Test.** `tests/repro/daemon_order_outlasts_sleep.py`. The wallet has `a_sleep_lies_between_the_instants_before_it_and_after_it`.
