# A removed exchange pages when another takes its address

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** The cluster traded, and a real Prometheus fired `ExchangeDown`. By the rule, that lasts seven days.

**Cause, traced by reading.** The alert joins the old exchange's metric with whatever now answers at that address.

**Test.** `tests/repro/removed_exchange_pages.py`, which is expected to fail.
