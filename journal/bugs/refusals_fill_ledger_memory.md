# A client with no funds fills the ledger's memory

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** 100,000 unfunded transfers met no rate limit, and took 81 bytes each. This reproduces [an earlier entry](refusals_have_no_bound.md).

**Cause, inferred.** The ledger keeps a refusal until its nonce is used, even for an account that does not exist.

**Test.** `tests/repro/refusals_fill_ledger_memory.py`, which is expected to fail.
