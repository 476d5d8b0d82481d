# An old copy of the cluster's directory moves a market's home

A model found it by reading, and a script then showed it on real processes.

**How it showed.** Choosing one market's home from the copy gave another its earlier home. It also took an exchange that had been added since out of the log.

**Cause.** A change gets the latest revision, whatever it was made from.

**Fix.** Before a change, the directory takes the log's homes if those are later, and refuses if the exchanges differ.

**Cost.** `cluster publish` needs a leading sequencer before it sends the list of nodes.

**What remains.** `add`, `remove` and `replace` must work while the sequencers are down. They then warn, and take their copy for the latest.

**Test.** `tests/repro/old_directory_moves_home.py`.
