# A daemon that had lost only the ledger signed quotes that had expired

A model found it by reading.

**Cause.** Quotes expired from the last height that the daemon had seen.

**Fix.** It takes the operator's height meanwhile, as far as blocks can have come since.

**Tests.** `tests/repro/daemon_checks_heights.py`, which also has the [check of a receipt's height](known-16-unchecked-fills.md).

**Cost.** None.

**Since the order table.** Fills come on another stream. `tests/repro/daemon_checks_heights.py` changes the receipt there.
