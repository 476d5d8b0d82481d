# A rerun of `operator upgrade` went past an exchange that was still at format level 1

A model found it on real processes, in changes after 0.5.0.

**How it showed.** An exchange's disk was full, so it could not note the new level. The first run failed for that. The second started the sixth rules, and the exchange then refused every new order.

**Cause.** Only the run that raised the level waited for the gateways and exchanges to have it.

**Fix.** Every run waits, and its error names a full disk as a cause.

**Cost.** The sixth rules cannot start until that node has room, or is stopped.

**A second fix.** An exchange that was down at the upgrade, and started on a full disk, refused orders in the same way. The note of the level only keeps an earlier release from a node's data, and an exchange has none. So it now takes the level at once, and goes on trying to note it. An exchange's full disk no longer holds up the upgrade.

**Test.** `tests/repro/full_exchange_refuses_pins.py` and `late_exchange_on_full_disk.py`.
