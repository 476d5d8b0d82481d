# A killed browser brought back an action that had failed

A model found this in 0.7.0. A purchase was "Not done", and was entered again. After a kill the first came back as unknown, and Repeat bought a second time. The same revival blocked the order form in the test `browser_wallet`.

**Cause.** Each call was in `localStorage`, which Chromium writes out seconds later, and in IndexedDB.

**Fix.** [A call has one record](../page_records.md), and its end is on the disk before it is shown. That costs a synced write before each outcome appears.

**Test.** `tests/repro/killed_browser_revives_failed_call.py`.
