# The restore of a frozen rollup never finishes, and every later backup is refused

A model found it.

- **How it showed.** A frozen chain was backed up, lost and restored. The ledger came back, and an owner's claim was paid. Step 6 of the restore fails each time, and `cluster backup` then always says to run the restore again. So the owners' claims and all later ledger payments get no backup, unless the operator deletes the file `restored`, which no message names.
- **Cause.** `open_for_trading` (`crates/cli/src/cluster/restore/opening.rs`) always calls `rebuild`, which fails on a frozen chain. The mark `restored` is removed only after that (`restore/mod.rs`), and `Backup::write` refuses while it exists. By reading, `recover` on a frozen chain has the same cause.
- **FAIL lines.**
  - ``FAIL: the restore fails each time: error: the rollup is frozen for good; owners leave with `veil wallet exit` ``
  - ``FAIL: no backup can be made: the cluster's restore has not finished; run `veil cluster restore` again``
- **Fix worth trying.** On a frozen chain, count the restore as finished once both groups run on the restored data.

**Open.** No fix has been tried.

**Test.** `frozen_restore_never_ends.py`.
