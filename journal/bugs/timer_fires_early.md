# A timer fires early after an outage

A model found it on real processes, in 0.5.0.

**How it showed.** Both followers were paused for 5 s. A timer of 10 s that was set just afterwards fired in 5.9.

**Cause, inferred.** The log's clock goes on from when its last entry was applied, which leaves the outage out. It jumps forward at the next block. The lag itself was measured.

**Fix.** Every new leader catches up before its first entry, as it already did after a break. It goes to the earlier of its own clock and the median of the ledger replicas' clocks.
Each sequencer reads those every ten seconds, so a change of leader does not wait for the ledger.

**Cost.** One small call to each ledger replica every ten seconds.

**Not chosen.** Keeping the former leader's clock running would not help a replica that has restarted during the outage.

**Tests.** `tests/repro/timer_fires_early.py`, and `a_new_leaders_first_entry_counts_an_outage_that_was_no_break`.
