# A full disk was called an erasure

A model found this in 0.7.0. The page told the owner to restore a wallet that was whole, and refused orders until a reload.

**Cause.** Chromium closes IndexedDB after a failed write. The page took that for an erasure, and never opened the database again.

**Fix.** The database is opened again when it is next needed. The warning now depends on the wallet's files, which the page looks for every two seconds, as no event tells of their removal.

**Test.** `tests/repro/full_disk_is_called_erasure.py`.
