# A backup during a restore kept that from finishing

A model found it, with a single backup between the restore's last two steps.

**Cause.** Only `backup --follow` waited for an unfinished restore. A single one replaced the backup by whose time the restore knew its own work.

**Fix.** Every backup refuses until the restore has finished. It costs nothing else.

**Test.** `tests/repro/backup_strands_restore.py`.
