# A restore that undoes `rotate-key receipt` voids every later receipt

A model found it.

- **How it showed.** Backup, `rotate-key receipt`, a withdrawal that becomes final, loss of all machines, and a restore with all the latest keys. `veil receipt` says that the operator did not sign the receipt, and the ledger refuses its challenge. The owner gets nothing, and the bond loses nothing. The restore gives no warning, and says that each receipt that is given up can be challenged.
- **Cause.** The restore undoes the decree, so the charter has never had the key that signed, and rule C1 refuses (`crates/chain/src/judging.rs`; `Charter::signer_of`). `keys/receipt.key` still has that key, but nothing enacts it again, and a later `rotate-key` always makes a fresh one (`new_key` in `crates/cli/src/operator/rotation.rs`). `key_marks::ensure_held` looks only for keys that are too old. By reading, the old key, which may have been replaced for a theft, is also back in force unsaid, as are the old operator, unsealing and governor keys.
- **FAIL lines.**
  - ``FAIL: `veil receipt` says: error: this chain's operator did not sign that receipt; check that it is whole, and that --cluster or --ledger names its chain``
  - `FAIL: the lost receipt paid 0 FEE: ['the receipt is not signed by a receipt key of this chain (rule C1)']`
- **Fix worth trying.** Let the restore notice each key in `keys` that has been in use and is later than the restored charter's. Name those in the dry run, and enact them again, in order, in the last step. That needs two governor keys and no new rule.

**Open.** No fix has been tried.

**Test.** `undone_key_voids_receipts.py`.
