# Two folders paid one transfer from different accounts

Two models found it independently.

**How it showed.** A reorg dropped a transfer from a fresh account, and the first account then received funds. A second folder repeated the id from the first account, and the first folder sent its copy again.

**Cause.** Transactions conflict only if they have one sender, and nothing made two folders choose the same one.

**Fix.** The first folder records its choice in the request's register on the ledger, and every other folder searches and pays those accounts. [The design](../paying-once.md) has the reasons, and what is still open.

**Tests.** `tests/repro/standby_transfers_twice.py`, `failover_transfers_twice.py` and `held_request_pays_twice.py`.

**Cost.** Each named transfer or deposit makes a free faucet call from a new account, and three more calls to the ledger. An observer can guess that such a payment has an id.

**What would not do.** A search of all accounts misses a payment that is on its way. It would also name every unused fresh account to a replica with each payment.
