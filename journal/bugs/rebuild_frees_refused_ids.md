# A rebuild frees request ids that were refused

A model found it by reading, and a script then showed it on real processes.

**How it showed.** A `pay` was refused because its invoice was gone, and a withdrawal for too few funds. After a rebuild, a second folder carried out both ids.

**Cause.** The first had no bar, and the second's was a move, which the rebuild gave up. A move for the first would have been lost with the payment that it followed.

**Fix.** Each refusal of a withdrawal, an offer, a `pay` or an `accept` is also entered in the id's register on the ledger, which needs no funds.

**Cost.** A refusal takes a faucet call, whose account the replicas keep for good, and is `unknown` if the ledger takes none. Each of those payments asks the ledger for one more nonce.
That call would date a withdrawal, so `balance`, `history` and payments with no id make it too, for a random account.

**What is left.** A reorganization can drop the entry. It then binds again once the id is rerun in a folder that has the refusal.

**Test.** `tests/repro/rebuild_frees_refused_ids.py`.

**Since 0.6.0.** Such a payment is [`failed`, and leaves no entry](../failed-payments.md).
