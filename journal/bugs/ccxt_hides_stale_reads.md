# The CCXT client gave stale balances and trades as current

A model found it on real processes, in 0.5.0.

**How it showed.** With the daemon cut off, `fetch_my_trades` missed a sale, and `fetch_balance` called all funds used. Neither raised an error.

**Cause.** Both ignored `up_to_date`.

**Fix.** They read again for up to 3 s, and then raise `ExchangeNotAvailable`. One silent exchange clears the flag of the fills. So trades are also given if the sequencers have listed the orders and none of those is `unknown`.

**Test.** `tests/repro/ccxt_hides_stale_reads.py` and `tests/repro/trades_stale.py` and `tests/repro/free_balance_zero.py`.

**Cost.** By the code, a busy daemon does not vouch for its balance while any exchange is silent, so `fetch_balance` fails then.
