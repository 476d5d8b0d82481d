# An added or emptied exchange traded in a halted market

**Found by.** A model that did not write the code, on real processes.

**How it showed.** The manual's cure for an exchange's lost disks lifted a halt, and said nothing. An added exchange had the default tick and lot, and no halt.

**Cause.** The markets' rules were only in each exchange's log.

**Fix.** Each member also keeps them in a file beside its data key, and `operator market` keeps them in the cluster's directory, for new folders.
Before a leader takes an order, it logs the saved rules of each market for which its log has none.

**Tests.** The script `halt_lifted_by_new_log`.

The first version [believed the leader's file alone](halt_lost_with_stale_member.md).

**Cost.** One small write after each change.

**Since the order table.** Market rules are in the sequencers' log. `tests/repro/halt_lifted_by_new_log.py` also cuts the power of every node, after a halt and after a resumption.
So there is also no save of the rules left that could fail without a retry, which a model had found by reading.
