# A payment of nothing made a wallet name its fresh account

A model that did not write the code found it.

**How it showed.** A stranger sent 0 FEE to a withdrawal's payee. The next `balance` named that account to a replica beside the depositor's.

**Cause.** Any movement with the same four-byte fingerprint counted as use of the account.

**Fix.** Only a transaction that the account sends counts. The wallet reads everyone's senders and payments, with whole accounts, so it counts what it is paid and asks the same whatever anyone does.

**Tests.** `tests/repro/dusted_account.py`, the test in `payouts.rs`, and `traces.rs` in the ledger's loopback tests.

**Cost.** A wallet with an unused fresh account downloads about 70 bytes for each payment on the ledger, where it took 4 for each movement. It saves each payment to such an account. `GetDealings` replaces `GetMovers`.

**Tried and left.** Fetching only the blocks with the account's fingerprint. A replica that pays each account in another block would learn just as much. Fingerprints of senders, as a stranger can make a key that shares one.
