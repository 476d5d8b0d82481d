# A backup left out the settings in a folder that it could not enter

A model found it. A restore then gave that node default settings.

**Cause.** `Path::exists` is false on any error.

**Fix.** The backup fails and names the path, for keys too. It costs nothing.

**Test.** `tests/repro/backup_omits_unreadable_folder.py`.
