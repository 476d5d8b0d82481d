# An added or emptied exchange traded in a halted market

**Found by.** A model that did not write the code, on real processes.

**How it showed.** The manual's cure for an exchange's lost disks lifted a halt, and said nothing. An added exchange had the default tick and lot, and no halt.

**Cause.** The markets' rules were only in each exchange's log.

**Fix.** Each member also keeps them in a file beside its data key, and `operator market` keeps them in the cluster's directory, for new folders.
Before a leader takes an order, it logs the saved rules of each market for which its log has none. The log always wins, so an old file undoes nothing.

**Tests.** The script `halt_lifted_by_new_log`.

**Open.** A member that was down for a change has an old file. If the exchange is emptied before it catches up, and it leads first, the old rules hold. A model saw that on real processes.
A fix needs a date on each rule, in the log too, and a way for followers to offer theirs.

**Cost.** One small write after each change. An exchange that goes back to a backup has the backup's rules, and `operator market` shows them.
