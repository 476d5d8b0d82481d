# The asyncio CCXT class kept its first token

A model found it on real processes, in 0.5.0.

**How it showed.** After the daemon's restart, a bot set the new token and address, and still could not cancel.

**Cause.** The class read its settings once.

**Fix.** It reads them for each call, as the blocking class does.

**Test.** `tests/repro/ccxt_async_keeps_old_token.py`.
