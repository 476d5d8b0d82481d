# After a restore, a wallet cannot challenge its broken receipts

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** `challenge` and `history` failed as "ahead of the ledger", and a new folder has no receipts.

**Cause, traced by reading.** Those commands first catch up, which fails once the ledger lacks a final block that the wallet has seen.

**Test.** `tests/repro/restore_locks_up_receipts.py`, which is expected to fail.
