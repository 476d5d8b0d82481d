# A restart left a busy maker's quiet quotes on the book

Found by a model, testing the released code on real processes.

**How it showed.** After 200,000 other calls and a kill, the next daemon neither listed nor cancelled an old ask, which sold 1 ETH.

**Cause.** A daemon knows its quotes by its log of calls, and that had dropped the call. By reading, a loss of power could do the same, as an order was sent before its record was synced.

**Fix.** Each new file of the log starts with the quotes that stand. A quote is on disk before it is sent.

**Tests.** `tests/repro/quiet_quote_survives_crash.py`.

**Cost.** A call that signs a quote waits for one sync before it sends, where the two used to overlap. Repricings and cancels do not. This was not measured.

**Not taken.** A mark in each quote's id would leave too few bits to tell 200,000 calls apart.
