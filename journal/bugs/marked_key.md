# An old ledger log replayed into other blocks

**Found by.** A model that did not write the code.

**How it showed.** Under 0.3.0, a claim whose key ended in `veil/schnorr` waited in the pool, and kept its nonce from a faucet call. The next release turned the claim away at once, so on replay the faucet call entered a block that never held it, and every replica stopped.

**Cause.** What the pool admits is part of the replicated state, and it changed with no version.

**Fix.** The pool admits a logged call as the release that logged it did, which the command's version tells. A block checks the kind of key in any case.

**What failed.** Screening by the signature's kind in place of the key's replayed 0.3.0's logs, but not those of beddc04, which had screened by the key.

**Tests.** `each_releases_log_of_odd_claims_gives_the_blocks_that_it_gave`, the fixture `beddc04-upgraded`, and `marked_key.py`, which needs the program of 0.3.0.

**Cost.** None.
