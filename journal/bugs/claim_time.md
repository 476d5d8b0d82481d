# A claimed exit had an earlier claim's time

A model that did not write the code found it.

**How it showed.** An exit was dated 43 blocks before its own deposit.

**Cause.** It took the first claim with the same amount of FEE.

**Fix.** Claims are matched with the statement before any row is listed, by the whole note's contents, and each payment is used once. A claim's row goes by its block.

**Tests.** `tests/repro/claim_time.py`, and the test in `claims.rs`.

**Cost.** Nothing measurable.

**Tried and left.** Asking the ledger in which block a note was claimed. It keeps no such record, and notes with equal contents give equal rows anyway.
