# After a restore, a `broken` receipt becomes `receipted` again

A model found it.

- **How it showed.** A restore gives up a withdrawal. `veil receipt` says `broken`, "it will never settle". Once the restored ledger has passed the receipt's height, it says `receipted`, "can still settle in time", and later `overdue`. A challenge is then refused, or only burns the bond for lateness, until somebody's trade settles. In one run that also happened to receipts for which the bond had already paid as broken.
- **Cause.** `height > head` counts as broken (`crates/api/src/ledger/standing.rs:92`, and the first case of rule C2), which stops being true. The restore's fence has a lower height than the lost receipts, so it proves none of them false.
- **FAIL lines.**
  - `FAIL: the receipt was broken, and is now receipted`
  - `FAIL: its challenge paid 0 FEE: ['the receipt is not broken yet (rule C6); its deadline is block 133']`
- **Fix worth trying.** After a restore, have the sequencers seal an empty batch now and then while the chain is idle. Or call a receipt from above the head `in doubt`.

**Open.** No fix has been tried.

**Test.** `broken_receipt_comes_back.py`.
