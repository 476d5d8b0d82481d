# After a restore, a wallet cannot challenge its broken receipts

A model found it on real processes, in 0.5.0.

**How it showed.** `challenge` and `history` failed as "ahead of the ledger", and a new folder has no receipts.

**Cause, traced by reading.** Those commands first catch up, which fails once the ledger lacks a final block that the wallet has seen.

**Fix.** When the ledger has lost final blocks, `challenge` does not catch up. It compares every receipt in the history and at the desk with the chain, and presents those that no batch keeps. The other commands still fail, and now name `challenge`.

**Cost.** It reads the whole chain twice.

**Test.** `tests/repro/restore_locks_up_receipts.py`.
