# An exchange's member with no data reported 0 open orders

Found by a model that tested the real programs.

**Cause.** The gauges read the engine whether or not it had caught up.

**Fix.** They are left out until the member is ready.

**Tests.** `tests/repro/exchange_metrics_zero.py`.

**Cost.** None.

**Since the order table.** An exchange keeps nothing on disk, and the sequencers' log holds every order and cancel. `tests/repro/exchange_metrics_zero.py` starts the member while the sequencers are down.
