# An added or emptied exchange traded in a halted market

**Found by.** A model that did not write the code, on real processes.

**How it showed.** The manual's cure for an exchange's lost disks lifted a halt, and said nothing. An added exchange had the default tick and lot, and no halt.

**Cause.** The markets' rules were only in each exchange's log.

**Fix.** Each member also keeps them in a file beside its data key, and `operator market` keeps them in the cluster's directory, for new folders.
Before a leader takes an order, it logs the saved rules of each market for which its log has none. The log always wins, so an old file undoes nothing.

**Tests.** The script `halt_lifted_by_new_log`.

**Cost.** One small write after each change. An exchange that goes back to a backup has the backup's rules, and `operator market` shows them.
