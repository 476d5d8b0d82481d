# A second restart makes sequencers forget a restore

A model found it on real processes, as a gap in [an earlier fix](resume_ignores_memos.md). Open, and no fix has been tried.

**How it showed.** Restored sequencers elected a leader while the ledger was down, and restarted before their fence. A cancelled order then traded.

**Cause, traced by reading.** The election gives the log a later term than the memo's last applied entry, so the log no longer seems to lack that entry.

**Test.** `tests/repro/second_restart_forgets_restore.py`, which is expected to fail.
