# A wallet that was upgraded before its cluster sold twice

A model found it by running one new command against a cluster of release 0.4.0.

**How it showed.** The wallet called a sale of 5 ETH ended. The old exchange then filled 4 ETH of it, and `--place-again` later placed all 5.

**Cause.** The wallet ended the old orders, and stopped counting their fills, as soon as any gateway had answered.

**Fix.** It does so only once the chain has the fifth rules or is frozen, or a gateway answers a call that 0.4.0 lacks. Until then, commands about orders fail. If the gateway shows that it is old, the wallet
does not even convert a folder with open orders, so that 0.4.0 can still cancel them.

**Test.** `tests/repro/early_wallet_upgrade_sells_twice.py`.

**Cost.** A trader with open orders has to keep release 0.4.0 until the cluster is upgraded.

**Open.** A folder that release 0.5.0 has converted too early has lost what it would need to count those fills.

**Since 0.6.0.** `--place-again` [declines](../one-mode.md#stored-leftovers) the orders of such a folder.
