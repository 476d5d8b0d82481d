# A repeated transfer names a wallet's unused accounts

A model found it on real processes, as a regression of [an earlier fix](standby_transfers_twice.md). Open, and no fix has been tried.

**How it showed.** A transfer of USDC from two accounts was interrupted, and the balances changed. Another folder repeated it, and named three unused accounts with ETH to the replicas.

**Cause, traced by reading.** In that case the wallet searches all of its accounts for the first folder's payment.

**Test.** The repository has none yet.
