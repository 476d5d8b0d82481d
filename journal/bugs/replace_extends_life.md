# `replace` lengthened an order's life while the ledger stood still

Found by a model, testing the released code on real processes.

**How it showed.** An order for 15 s was replaced after 12 s, and lasted 28 s.

**Cause.** The exchange worked a new lifetime out from the blocks that were left.

**Fix.** A replacement with no lifetime and no later expiry keeps the old order's deadline.

**Tests.** `tests/repro/replace_extends_life.py` and `a_replacement_ends_when_the_old_order_would_have`.

**Cost.** None.
