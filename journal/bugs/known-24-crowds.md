# A crowd of queries held up other wallets' catching up and history

Found by a model, testing release 0.3.0 on real processes. It covers two entries: a crowd of `FindSpends` calls, and one of look-ups.

**How it showed.** Beside one busy address, a restore took 49 s in place of 0.5 s. Beside 64 callers of `Lookup`, another wallet's `history` gave up on its receipts.

**Cause.** Each answer fetched a whole batch from the ledger, and all clients waited in one line for that.

**Fix.** Builders keep the final batches in files from which one item can be read alone, and each client waits behind its own queries.

**Tests.** `tests/repro/crowd.py` checks the answers beside both crowds, and times nothing. Its finder's form was timed on a chain of about 900 trades and with the crowd on the wallet's own address. A quiet wallet's restore took 0.42 s alone, 0.64 s beside 48 callers of `FindSpends`, and 0.79 s beside 64 of `Lookup`. Its history took 0.43, 0.70 and 0.99 s. That is one run, and it was not repeated on a long chain.

**Cost.** 216 bytes of each builder's disk for each trade.
