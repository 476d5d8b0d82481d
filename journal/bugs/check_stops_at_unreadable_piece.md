# `backup --check` stops at a piece that it cannot read

A model found it by reading.

**How it showed.** One piece gave an I/O error, as on a bad sector, or the bucket had archived it. `--check` then failed each time, and mended nothing. A plain backup went on naming that piece, so the backup could not be restored.

**Cause.** `Writer::check` counted only a missing or damaged piece as a flaw.

**Fix.** Such a piece is copied again too. The error may pass, so the old piece is deleted only once the new backup is whole.

**Cost.** None.

**Test.** `a_later_backup_keeps_what_is_sound_and_mends_what_is_not`.
