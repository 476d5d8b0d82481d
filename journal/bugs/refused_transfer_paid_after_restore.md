# A refused transfer is paid after a restore

A model found it on real processes, in 0.5.0. Open. The ways below were worked out, and none was built.

**How it showed.** It had been refused twice. After a restore from an earlier backup and a current export, the same bytes became final.

**Cause, inferred.** An export holds no refusals, so only the backup's are restored.

| Way | Judgement |
|---|---|
| Add the refusals to the export | It would pass the script, but an export is defined as just what anyone can read of the chain. Refusals after the last export would still be lost |
| Refuse all that was signed before the restore | A transaction has no time in it, so the ledger cannot tell |
| Sign the number of restores into each transaction | This would work, even for a refusal that no copy has. It changes the transaction's format for every client, and the ledger would have to refuse the old one |

**Test.** `tests/repro/refused_transfer_paid_after_restore.py`, which is expected to fail.
