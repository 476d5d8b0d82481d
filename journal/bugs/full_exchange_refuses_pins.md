# A rerun of `operator upgrade` went past an exchange that was still at format level 1

A model found it on real processes, in changes after 0.5.0.

**How it showed.** An exchange's disk was full, so it could not note the new level. The first run failed for that. The second started the sixth rules, and the exchange then refused every new order.

**Cause.** Only the run that raised the level waited for the gateways and exchanges to have it.

**Fix.** Every run waits, and its error names a full disk as a cause.

**Cost.** The sixth rules cannot start until that node has room, or is stopped.

**What remains.** An exchange that was down at the upgrade, and starts on a full disk, should refuse orders in the same way. That was not run.

**Test.** `tests/repro/full_exchange_refuses_pins.py`.
