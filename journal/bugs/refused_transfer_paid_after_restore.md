# A refused transfer was paid after a restore

**Found by.** A model, on real processes of 0.5.0.

**How it showed.** It had been refused twice. After a restore from an earlier backup and a current export, the same bytes became final.

**Cause.** The ledger keeps refusals outside its blocks. An export held only blocks, so only the backup's refusals were restored.

**Fix.** Anyone can read the refusals with `GetRefusals`, and an export of a chain with the sixth rules ends with them. An import adds them, and takes each out of the backup's pool.
They cannot be proven, but a false one does no harm: it names a signature, which only the sender can make, and the sender can sign afresh.

**Tests.** `tests/repro/refused_transfer_paid_after_restore.py`, `t6_an_import_brings_refusals_along_even_of_what_still_waited_in_the_backup` and `an_export_of_0_6_0_gives_back_its_refusals_only_if_they_are_whole`.

**Cost.** About 80 bytes of the export for each refusal. The sender, nonce and cause of a refused transaction are now public until its nonce is used, as a waiting transaction already was.
A later export no longer starts with all the bytes of an earlier one, so the tests that compare two leave the refusals out.

**What remained.** A refusal from after both the backup and the export was lost. [A floor under nonces](../nonce-floor.md) has since replaced this fix. Signing the number of restores into each transaction was rejected here.
It would change the format of transactions for every client, and the ledger would have to refuse the old one, so wallets and clusters could not upgrade in either order.
