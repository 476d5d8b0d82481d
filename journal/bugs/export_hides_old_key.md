# A restore with an export accepts old keys

A model found it on real processes, in 0.5.0.

**How it showed.** The receipt key was replaced between the backup and the export. With the earlier keys, the check passed, and the restore waited in vain for a batch.

**Cause, traced by reading.** The check of the keys does not read the export's decrees.

**Fix.** The check reads the export's decrees since the backup, and demands the last key of each kind that they name.

**Cost.** None.

**Test.** `tests/repro/export_hides_old_key.py`.
