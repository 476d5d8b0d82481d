# CCXT tells a viewer that it may not read its trades

A model found it on real processes, in 0.6.0-dev.

**Promise.** `docs/python.md`: a list of trades that cannot be confirmed raises `ExchangeNotAvailable`.

**How it showed.** With the exchange down, `fetch_my_trades` on a watching folder raised `PermissionDenied`, which bots take as lasting. It did so again and again with no fault too, while the owner traded 150 times a second.

**Cause, by reading.** When `/fills` is not `up_to_date`, `last_fill` in `clients/python/src/veilmarket/ccxt/account.py` asks `/orders`, which a watching folder refuses as `watch_only`.

**Fix.** That refusal counts as "cannot confirm".

**Test.** `tests/repro/ccxt_viewer_denied_trades.py`.

**Cost.** None.
