# A taker could link a maker to a withdrawal on a quiet chain

A model found it by reading. `tests/repro/withdrawal_shares_batch.py` shows it.

**Cause.** After hiding a note, the wallet waited at most 24 s for a later batch, and a quiet batch stays open for 12 blocks. Any error from the gateway ended the wait too. A move
that another device made caused no wait at all.

**Fix.** The wallet waits until the batch is sealed, for any device's move. If that takes 24 blocks, or the ledger stalls, the withdrawal fails and pays nothing.

**Cost.** On a quiet chain with blocks of 12 s, a withdrawal right after an order takes up to two and a half minutes. Amounts and timing can still give a trader away there.
