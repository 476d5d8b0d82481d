# A refused transfer is paid after a restore

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** It had been refused twice. After a restore from an earlier backup and a current export, the same bytes became final.

**Cause, inferred.** An export holds no refusals, so only the backup's are restored.

**Test.** `tests/repro/refused_transfer_paid_after_restore.py`, which is expected to fail.
