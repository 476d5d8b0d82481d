# A busy CCXT bot has no balance while an unrelated exchange is down

A model found it on real processes, as a regression of [an earlier fix](ccxt_hides_stale_reads.md). Open, and no fix has been tried.

**How it showed.** With over 1,024 open orders, `fetch_balance` raised `ExchangeNotAvailable`.

**Cause, traced by reading.** Such a daemon does not vouch for its balance while any exchange is silent. The client allows for that when it reads trades, but not balances.

**Test.** `tests/repro/ccxt_crowded_has_no_balance.py`, which is expected to fail.
