# A fill was announced after its sync had failed

Found by a model, testing the released code on real processes.

**How it showed.** On a thin volume that was full for 3 s, a fill was announced, and its bytes on the disk were zeros.

**Cause.** Linux reports a failed sync once and marks the pages clean, so the retry succeeded without writing.

**Fix.** The writer keeps all that is unsynced in memory, and writes it again before each new attempt. A start does the same for whatever lies past the mark. Meanwhile the log takes nothing new.

**Tests.** `tests/repro/fill_announced_after_failed_sync.py` and `what_a_failed_sync_has_dropped_is_written_again`.

**Cost.** None in normal running.
