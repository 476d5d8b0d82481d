# An old copy of the cluster's directory lifts a halt

A model found it on real processes, in 0.5.0.

**How it showed.** `cluster publish` from the copy gave no warning, and the halted market then traded.

**Cause, traced by reading.** Publishing logs every saved rule that differs from the log's. Rules have no revision to show which is later.

**Fix.** The log already knew when its rules were last set, and now tells the admin. The directory's file is a whole copy of the log's rules with that time. Every command that publishes or changes rules first gives the later ones to both sides, and warns of each market that the directory had wrong. A restore chooses between two files by that time too, and not by their dates.

**Cost.** The file has version 2 from format level 2. Below that it has no time, so the log's rules count, except that a halt in either holds. An old copy can then halt a market again, and a changed tick does not come back to a log that has lost it.

**What was not built.** A revision for each market in the log would change the order table's entries and snapshots. With one time for all, a log that has gone back and then gets rules from an old copy counts as later than the newest copy. That copy then names each market that it gives up.

**Test.** `tests/repro/old_directory_lifts_halt.py`, and the unit tests in `cluster/market_rules.rs`.
