# A node that was removed after a restore kept its access

A model found it. A removed gateway still got receipts 20 s later.

**Cause.** The `trust` files kept the lost chain's higher revision, so the nodes ignored the restored charter.

**Fix.** Revocations only grow, so nodes and wallets now keep those of every charter that they see, whatever its revision. A restore also sets each file's revision to zero, so that a new authority takes effect.

**Test.** `tests/repro/removal_ignored_after_restore.py`.

**Cost.** None, and the file's format is the same.

**Weighed and dropped.** Resetting the revision alone would have let the restored charter bring back every node that was removed after the backup.

**What remains.** If the authority was replaced both before and after the backup, a restore goes back to the backup's. A restore from disk copies resets no revision, so there a new authority can still be ignored. Both come from reading the code.
