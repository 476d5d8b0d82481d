# A restored wallet called late actions final

A model that did not write the code found it.

**How it showed.** The first folder said `late`, and a restored one `final`.

**Cause.** Only a receipt set that status.

**Fix.** It follows from the batch's height and block, also for entries that were saved earlier.

**Tests.** `tests/repro/late_after_restore.py`, and the test in `entries.rs`.

**Cost.** Nothing measurable.
