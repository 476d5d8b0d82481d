# A full disk showed an order's funds as available

A model found it by filling a wallet's disk.

**How it showed.** `balance` had nothing in orders while one was open, and blamed an operator that was answering.

**Cause.** The desk could not save its briefing, and the wallet dropped that error and counted no orders.

**Fix.** The wallet reads the balances from a desk that cannot save. It then calls nothing available, and names the desk's fault.

**Test.** `tests/repro/full_disk_frees_ordered_funds.py`.

**Cost.** None.
