# A cancel waited for the wallet's hung disk

Found by a model, testing the released code on real processes.

**How it showed.** With the disk frozen and one call under way, `DELETE /quotes` did nothing for 15 s, and the quote filled.

**Cause.** The logs were written under the lock that a cancel needs.

**Fix.** Each log has a thread that does all its writing. A cancel by name is sent before its call touches the disk.

**Tests.** `tests/repro/cancel_waits_for_hung_disk.py`.

**Cost.** A call waits for that thread to write its result. A cancel with a request id takes effect at once, but its answer still waits for the disk.
