# A saved call was sent to another chain

A model found this in 0.7.0. After the site had come to name another cluster, one press of Buy traded on both.

**Cause.** Saved calls and the header `Veil-Account` named only the ledger account, which is the same on every chain.

**Fix.** `GET /wallet` names the chain, each call sends it in `Veil-Chain`, and all that the page stores is [under a name of the owner and the chain](../page_records.md). A call that 0.7.0 saved has no chain, so it waits for Repeat and says why.

**Test.** `tests/repro/page_repeats_call_on_other_chain.py`.
