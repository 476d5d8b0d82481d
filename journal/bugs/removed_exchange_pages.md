# A removed exchange pages when another takes its address

A model found it on real processes, in 0.5.0.

**How it showed.** The cluster traded, and a real Prometheus fired `ExchangeDown`. By the rule, that lasts seven days.

**Cause, traced by reading.** The alert joins the old exchange's metric with whatever now answers at that address.

**Fix.** The alert goes by [the labels of `/targets`](moved_replica_pages_nobody.md).

**Cost.** None beyond those labels.

**Test.** `tests/repro/removed_exchange_pages.py`, and a case in `deploy/alerts.test.yml`.
