# New ledger replicas forgot the count of breaks, and a cancelled order traded

A model found it on real processes, in release 0.7.0.

**How it showed.** The sequencer ran from a copy, where an order was cancelled. While no sequencer ran, the ledger's replicas were set up again one by one. The first machine then started with no reboot, and the order traded.

**Cause.** Only sequencers told the ledger's replicas the count, so none of the new ones had it.

**Fix.** A replica that starts takes the count from a majority of the others. Until it has that, or has heard from a leading sequencer, it [vouches for no start](../unvouched-starts.md).

**Cost.** Two more fields in the answers that the replicas already exchange.

**Test.** `tests/repro/new_ledger_hosts_forget_breaks.py`, and the tests in the ledger's `break_count.rs`.
