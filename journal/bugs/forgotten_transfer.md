# `balance` paid a finished transfer again

A model that did not write the code found it.

**How it showed.** Others sent a million transactions after a transfer. The next `balance` signed it again, and the payee got twice the amount.

**Cause.** A replica forgets outcomes by count. The wallet took "unknown" to mean that another device had used the nonce.

**Fix.** The ledger's `Trace` call searches the archive for a transaction whose nonce is final. The wallet signs again only when that shows another transaction there. See [whose transaction it was](../whose-transaction.md).

**Tests.** `tests/repro/forgotten_transfer.py`, and `traces.rs` in the ledger's loopback tests.

**Cost.** A new call, so the ledger must be upgraded before wallets. A search reads the ids of the blocks that the account used.
