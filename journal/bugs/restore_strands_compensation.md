# After a restore, `challenge` collects nothing for most lost receipts

A model found it.

- **How it showed.** Plain use and one restore. After the backup, Alice withdraws three times, and Bob deposits and withdraws once. After the restore, `wallet challenge` in the old folders has all four challenges upheld, and the bond loses 4,000 FEE. Alice collects 500 FEE of 1,500, and Bob nothing. The command exits 0. A rerun and a folder restored from the phrase, given each receipt, collect no more.
- **Cause (by reading).** When the ledger has lost final blocks, `all_grievances` makes each grievance with `spent: Vec::new()` (`crates/wallet/src/wallet/exit/grievances.rs:59`). `claimants` (`exit/claimants.rs:33`) then looks for the keys only among the notes of the restored chain, the successors of the desk's spends, and their lines. It misses a note that a lost deposit or a lost wallet-side action (withdrawal; by reading also a payment or a swap) made. `press` passes over what is owed to those in silence. Rule C7 needs only the key's signature, so the money is claimable. It is the mistake of `absent_maker_not_compensated` on another path.
- **FAIL lines.**
  - `FAIL: the bond paid for 3 of alice's receipts, and the old and new folders collected 500 FEE of 1500`
  - `FAIL: the bond paid for 1 of bob's receipts, and the old and new folders collected 0 FEE of 500`
- **Fix worth trying.** Also take claimants from the old folder's own record of its notes, or walk the keys forward from each deposit and through each unkept receipt. Say so when something is owed and no key was found.

**Open.** No fix has been tried.

**Test.** `restore_strands_compensation.py`.
