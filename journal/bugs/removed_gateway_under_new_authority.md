# An exchange went on calling a removed gateway after `rotate-key authority`

A model found it on real processes. A gateway was added after the rotation, listed at the exchange and then removed. The exchange kept its connections to it.

**Cause.** A client with no certificate keeps the revocations under the authority that a URL names. It stored them only under that of the ledger's URLs, and the gateway's URL named a later one. Wallets had the same gap.

**Fix.** They are stored under every authority that the charter lists.

**Test.** `tests/repro/removed_gateway_under_new_authority.py`, which also tries a wallet.

**Cost.** None.

**Since the order table.** An exchange calls no gateway. `tests/repro/removed_gateway_under_new_authority.py` watches only the wallet.
