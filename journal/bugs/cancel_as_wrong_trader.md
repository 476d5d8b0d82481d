# After `rotate-key authority`, `cancel --all` was done and the order then filled

A model found it on real processes. The exchange's leader had lost the ledger during the rotation, and the ledger was too slow for the wallet.

**Cause.** A trader's key comes from the cluster's first authority. With no ledger, a wallet takes the exchange's word for that, or else its URL's. The exchange named none until it had seen a rotation, so the wallet signed in as another trader.

**Fix.** The exchange names the first authority as soon as it has seen any charter, and its log keeps that.

**Test.** `tests/repro/cancel_as_wrong_trader.py`.

**Cost.** None.
