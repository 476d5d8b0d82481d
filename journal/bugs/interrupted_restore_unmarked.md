# A node starts on a folder that a killed restore left

A model found it on real processes, in 0.5.0.

**How it showed.** A lone ledger replica became ready at block 0. A second restore succeeded, but left it with default settings.

**Cause, traced by reading.** Folders are marked as unfinished only after all are made. Each first gets a default `node.toml`, which a second run keeps.

**Fix.** A new folder gets its mark before its `node.toml`, which is written once. That mark says `unfilled` until the restore has seen that the directories which the settings name are empty. Only a folder whose mark no longer says so ever has data deleted.

**Cost.** If the backup's settings name a directory that still has data, the new folders stay marked after the refusal.

**Test.** `tests/repro/interrupted_restore_unmarked.py` now stops the restore between two folders with an obstacle, and no longer races it.
