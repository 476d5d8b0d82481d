# A broken receipt was given the block of another batch

One model found it by reading, and another on real processes. After a rebuild, `veil receipt` named a block for a receipt that was given up, and a later one at each call.

**Cause.** It took the first of the last 16 blocks that had a batch of the receipt's number. That batch was another, and could be older than all of them.

**Fix.** It goes by the receipt's position, as the ledger does. A broken receipt whose place is empty has no block.

**Tests.** `tests/repro/receipt_block_drifts.py`, and `a_receipt_does_not_get_the_block_of_another_batch_with_its_number`.

**Cost.** None.
