# A busy CCXT bot has no balance while an unrelated exchange is down

A model found it on real processes, as a regression of [an earlier fix](ccxt_hides_stale_reads.md).

**How it showed.** With over 1,024 open orders, `fetch_balance` raised `ExchangeNotAvailable`.

**Cause, traced by reading.** Such a daemon does not vouch for its balance while any exchange is silent. The client allows for that when it reads trades, but not balances.

**Fix.** While an exchange is silent, such a daemon has the sequencers list its orders before it gives a balance or a history, as a quiet daemon always does. It vouches for the answer if that succeeds.

**Test.** `tests/repro/ccxt_crowded_has_no_balance.py`.

**Cost.** Each such read takes a round of the search. That was not timed.
