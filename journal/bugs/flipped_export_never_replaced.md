# A flipped bit in an export's last header stops every later export

- **How it showed:** each export to that file fails, and falsely says that the ledger lacks a final block. It advises importing the damaged file. One run named "final block 16777217".
- **Cause:** `ensure_continues` tells damage from a fork by the next block's parent, and the last block has no next one.
- **FAIL line:** `FAIL: it said: it has final block 8, which this ledger lacks, so it was left as it is; import it, or name a new file`. 2 of 2; the control passes.
- **Run time:** 15 s.
- **Fix worth trying:** if only the last header differs, say that the file may be damaged, or move it aside and go on.

**Open.** A model found it while it tested the check that keeps an export with lost blocks. The refusal now names both causes. It still refuses, as a ledger that has lost just one block looks the same, and the file would be its only copy.

**Test.** `flipped_export_never_replaced.py`.
