# A repeated transfer names a wallet's unused accounts

A model found it on real processes, as a regression of [an earlier fix](standby_transfers_twice.md).

**How it showed.** A transfer of USDC from two accounts was interrupted, and the balances changed. Another folder repeated it, and named three unused accounts with ETH to the replicas.

**Cause, traced by reading.** In that case the wallet searches all of its accounts for the first folder's payment.

**Fix.** Such a repeat searches only the accounts that are in use. The cost is that it stays `unknown` if the only transaction was dropped from a fresh account.

**Test.** `tests/repro/repeat_names_unused_accounts.py`.
