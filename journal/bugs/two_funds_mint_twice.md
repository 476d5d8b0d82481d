# Two folders that run `fund` under one request id mint twice

A model found it by reading, and a script then showed it on real processes.

**How it showed.** 100 USDC were deposited once, and 100 more stayed in the ledger account.

**Cause.** Only the deposit was signed so that another folder could recognize it. The faucet call that lost its nonce was signed again.

**Fix.** The id fixes the faucet call's signature too, so both folders make one transaction. A faucet call that has lost its nonce is dropped if another folder has sent its deposit. That costs nothing.

**Test.** `tests/repro/two_funds_mint_twice.py`.
