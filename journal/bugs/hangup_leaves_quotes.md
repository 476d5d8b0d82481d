# A daemon whose terminal closed left its quotes

A model found it by reading.

**How it showed.** They stood until they expired.

**Cause.** `SIGHUP` killed it.

**Fix.** It stops in good order, unless the signal was ignored at its start, as under `nohup`.

**Tests.** `tests/repro/hangup_leaves_quotes.py`.

**Cost.** None.
