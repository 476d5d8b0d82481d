# A cancel said more than it knew when a node was out of reach

A model saw the first part four times over links that it cut and delayed, and another found the second by reading.

**How it showed.** The rerun of a cancel said `failed`, though the first run had taken the order off. With the ledger down, a cancel said that an order was `filled` on its exchange's word.

**Cause.** A cancel's first step goes to the exchange without waiting for a disk, so a rerun knows of no earlier run. And without the ledger, nothing can check a fill.

**Fix.** A cancel that fails because a node is out of reach is `unknown`. Without the ledger, an order that is said to have fills has the status `unknown`, and no unchecked amount is kept for its request id.

**Tests.** `tests/repro/cancel_rerun_says_failed.py`. It also shows that an order which fills while its cancel waits is not listed as ended.

**Cost.** A first run that reached nobody is `unknown` too.

**Left.** Without the ledger, an exchange can still keep quiet about a fill. The command warns that it has checked none.

**Since the order table.** A cancel goes to the log, and needs no exchange. `tests/repro/cancel_rerun_says_failed.py` asks for the final status and fill with the ledger down.
