# Two devices' equal transfers became one

A model that did not write the code found it.

**How it showed.** Two devices paid 10 USDC each to one account at the same moment. Both said `done`, and the payee got 10.

**Cause.** Both signed the same bytes, and each took the one transaction for its own. Deposits and faucet calls were alike.

**Fix.** Each signature is made with fresh randomness, and a transaction counts only if the ledger holds that signature. See [whose transaction it was](../whose-transaction.md).

**Tests.** `tests/repro/twin_transfers.py`, and `traces.rs` in the ledger's loopback tests.

**Cost.** The device that loses waits until the nonce is final, about four blocks, before it signs again. A replica keeps 9 more bytes for each remembered transaction.
