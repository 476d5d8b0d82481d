# A browser's waiting order trades when its laptop wakes

A model found it on real processes, in 0.7.0.

**How it showed.** Buy was pressed with no link, and the laptop slept for 60 s. Another device's cancel of all was `done` meanwhile. On waking, the page bought 0.1 ETH.

**Cause.** `Instant` and `performance.now()` stand still in a sleep. So the call looked a second old on waking, and got a date and a deadline after the sleep.

**Fix.** The worker's steady clock adds whatever `Date.now()` has gained on `performance.now()`. The rest is as [for the daemon](daemon_order_outlasts_sleep.md).

**Cost.** A forward step of the machine's clock makes the calls that wait lapse early.

**Test.** `tests/repro/order_outlasts_sleep.py`.
