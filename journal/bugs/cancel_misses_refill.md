# Another device's cancel by id missed a quote's refill

A model found it by reading.

**How it showed.** The cancel was done, and the quote went on selling under a new id.

**Cause.** Only the daemon knew which order was the rest of which.

**Fix.** The rest's id follows from the old one. A cancel that finds a quote out of fills goes on to that id, which bars it if it has not arrived. The daemon's own case for this is gone. A cancel whose report does not come in time also no longer lists its order as ended, until the wallet has seen that it was cancelled. `tests/repro/cancel_rerun_says_failed.py` has that part.

**Tests.** `tests/repro/cancel_misses_refill.py`.

**Cost.** One round trip for each refill since the id was read.

**Since the order table.** A cancel goes to the log, and needs no exchange. `tests/repro/cancel_rerun_says_failed.py` asks for the final status and fill with the ledger down.
