# A damaged cache file blocked a cancel

A model found it by reading, and another showed it.

**How it showed.** One bit was flipped in another chain's `terms-` file. With the ledger down, `cancel --all` asked for a restore.

**Cause.** The wallet required every such file to open before it chose one.

**Fix.** It passes over those that do not open.

**Test.** `tests/repro/damaged_terms_block_cancel.py`.

**Cost.** None. If the chain's own file is damaged, a cancel still needs the ledger.
