# An exchange made one quote sell again and again

Found by a model that tested the real programs.

**How it showed.** It reported a filled quote as out of fills with nothing traded, and the daemon put the whole size back.

**Cause.** A refill went by the reported ending and amount.

**Fix.** The daemon refills only once it has checked a fill of every link, and goes by its own sum.

**Tests.** `tests/repro/false_refill.py`.

**Cost.** A quote with a fill that is held for checking ends, and is not put back.

**Since the order table.** Only the log's signed answers decide an order. `tests/repro/false_refill.py` hides the fill, and forges such an answer.
