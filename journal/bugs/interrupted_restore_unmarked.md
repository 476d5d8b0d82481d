# A node starts on a folder that a killed restore left

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A lone ledger replica became ready at block 0. A second restore succeeded, but left it with default settings.

**Cause, traced by reading.** Folders are marked as unfinished only after all are made. Each first gets a default `node.toml`, which a second run keeps.

**Test.** `tests/repro/interrupted_restore_unmarked.py`, which is expected to fail.
