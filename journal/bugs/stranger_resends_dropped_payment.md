# A stranger made a request id pay twice after a reorg

A model found it by reading [another fix](same_id_twice_after_reorg.md).

**How it showed.** A reorg dropped two payments. A copy of the folder reran the second, with the first one's nonce. Anyone who had kept the second could then send it again.

**Cause.** The ledger forgot what it had dropped, so the copy could not know that its request had been signed.

**Fix.** The ledger keeps each such payment until its nonce is final, and `GetSent` lists it. The copy sends those same bytes, after the dropped ones that come before them.

**Tests.** `tests/repro/stranger_resends_dropped_payment.py`, and `what_a_reorg_dropped_is_listed_after_a_restart_and_until_its_nonce_is_final`.

**Cost.** Up to 16 MiB in the ledger's state, and one more call for each account that pays under a request id.

**What would not do.** The copy could give the next nonces to blanks, but it does not know how many were used. A rule against two transactions with one request id would need a new form of transaction.
