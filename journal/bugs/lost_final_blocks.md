# The wallet missed the loss of a block that it had called final

A model that did not write the code found it.

**How it showed.** The ledger went back to a backup, and a rerun of `transfer --wait` still said paid.

**Cause.** Commands that only follow their transactions neither checked nor saved the last final block.

**Fix.** They do both.

**Tests.** `tests/repro/lost_final_blocks.py`.

**Cost.** One more small request for each look at the ledger.
