# A daemon took another exchange at the same address for its own

A model found it by reading.

**How it showed.** Its quotes rested on an exchange that was down, and it said that they were gone.

**Cause.** Its two loops to connect expected no exchange id.

**Fix.** Both use one `Line`, which signs in only to the exchange that it first met. New addresses from the cluster's directory start a new line.

**Tests.** `tests/repro/daemon_changes_exchange.py`.

**Cost.** None.

**Since the order table.** A cancel goes to the log, and needs no exchange. `tests/repro/daemon_changes_exchange.py` asks that the quote is called neither open nor gone, and that its cancel holds.
