# The rerun of `cluster remove` leaves an exchange in the log

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** The rerun succeeded. The removed exchange stayed a market's home, orders failed, and `status --check` passed.

**Cause, traced by reading.** The command saves its list before it tells the sequencers, so the rerun finds nothing to do.

**Test.** `tests/repro/remove_rerun_keeps_exchange.py`, which is expected to fail.
