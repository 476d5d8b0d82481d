# A client with no funds fills the ledger's memory

A model found it on real processes, in 0.5.0. Open for many addresses and for a replica's own. Any other client has [a budget](../quotas.md), and a replica [limits clients before its memory runs out](free_calls_exhaust_ledger_memory.md).

**How it showed.** 100,000 unfunded transfers met no rate limit, and took 81 bytes each. This reproduces [an earlier entry](refusals_have_no_bound.md).

**Cause, inferred.** The ledger keeps a refusal until its nonce is used, even for an account that does not exist.

**Considered, and not built.** A cap for each account would pass the script and stop nobody, as accounts are free. Answering "not now" to a sender with no account would let a transfer that seemed refused be paid later.
The refusals could move to disk, in the store that holds the ids of ended orders. That is the fix left to try, but the faucet's accounts would have to move there too before it bounded anything.

**Test.** `tests/repro/refusals_fill_ledger_memory.py`, which is expected to fail.
