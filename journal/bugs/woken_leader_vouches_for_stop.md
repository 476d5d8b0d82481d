# A woken leader vouches for a stop that it slept through

A model found it, while it tested [the suspension after a stop](../unvouched-starts.md).

**How it showed.** The sequencers' leader hung, all other nodes died, and the cluster ran from copies elsewhere, where an order was cancelled. The first ledger was started again, and the hung process woke. In four rounds of five no order was suspended, and the cancelled one traded.

**Cause, by reading.** `Eras::keep_telling` vouches from the core's last summary, which says that it leads until it has noticed that its lease is over. One such call makes the ledger's new processes count as having kept running.

**Open.** No fix has been tried. A check of the quorum before each call would only narrow the race. The ledger's replica could instead answer with a number drawn at its start, which the leader sends back after such a check.

**Test.** `woken_leader_vouches_for_stop.py`. It does not force its race, and has not been run to its end in its last form.
