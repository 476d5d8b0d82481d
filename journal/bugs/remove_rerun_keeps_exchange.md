# The rerun of `cluster remove` leaves an exchange in the log

A model found it on real processes, in 0.5.0.

**How it showed.** The rerun succeeded. The removed exchange stayed a market's home, orders failed, and `status --check` passed.

**Cause, traced by reading.** The command saves its list before it tells the sequencers, so the rerun finds nothing to do.

**Fix.** The command tells the sequencers whenever it names an exchange, also one that is off the list already, and does so before it waits for the gateways. `status --check` fails while the log has other exchanges than the list.

**Cost.** `--check` makes one more call.

**Test.** `tests/repro/remove_rerun_keeps_exchange.py`.
