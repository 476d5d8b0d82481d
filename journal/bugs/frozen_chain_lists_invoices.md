# `balance` lists invoices and offers as open after a freeze

A model found it by reading, and a script then showed it on real processes.

**Cause.** Both lists went only by the note and the expiry, although nothing can settle after a freeze.

**Fix.** They are empty once the freeze is final, and an offer's funds no longer count as `in_offers`. That costs nothing.

**Test.** `tests/repro/frozen_chain_lists_invoices.py`.
