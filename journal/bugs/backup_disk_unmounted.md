# A backup went on under a bare mount point

A model found it. The real backup aged, while `/ready` and the metrics reported health.

**Cause.** After any error the command opened the place anew, and a missing folder read as an empty place.

**Fix.** The cluster's directory has a file for each place that has had a backup, and such a place may not be empty. A running command also requires the number that it last wrote.
A manifest is taken back if the one before it has vanished meanwhile.

**Test.** `tests/repro/backup_disk_unmounted.py`, and `a_later_backup_keeps_what_is_sound_and_mends_what_is_not` for a new run.

**Cost.** An operator who empties a place on purpose must delete that file.

**Weighed and dropped.** Remembering only in the process would last until systemd or a timer starts the next one.
