# A setting that had sold was `refused` at a daemon that had restarted on another exchange

A model found it on real processes at 6509d22. A bot that obeyed would have sold the amount again.

**Cause.** The repeat of an interrupted call asked only the present first exchange, and the log does not say where a call went.

**Fix.** It asks every exchange, until one has the order.

**Test.** `tests/repro/repeat_asks_other_exchange.py`.

**Cost.** After a restart, such a repeat stays `unknown` while an exchange that could have the order is away.
