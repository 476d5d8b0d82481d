# Sequencers that an earlier release had rebuilt did not start after the upgrade

**Found by.** A model that did not write the code, on real processes.

**How it showed.** With a snapshot on only one of three, they all waited for "the data of members [0, 1], a majority, which is gone", and advised `trust_disk`.

**Cause.** Commit beddc04 recorded no era. A member whose snapshot showed a rebuild gave itself era 1. The others had the rebuild only in their logs, which they apply after they have joined, so they reported era 0 and counted as lost.

**Fix.** A rebuild by an earlier release begins no era.

**Tests.** The script `upgrade_after_rebuild`, which needs the program of beddc04.

**Cost.** A backup from before such a rebuild stays as dangerous as it was under that release, and the upgrade steps say to delete it.

**Rejected.** Looking for the rebuild in the log at a start. Only applying the log tells whether the order was void, and a wrong era would discard sound disks.

**Still open.** If all members lose power after one has applied a rebuild and before the others have, they wait in the same way. The same model saw that in 3 of 12 tries. No receipt is out then, so `trust_disk` on that member loses nothing.
A fix must keep the hash of the entry that began the era, and ask the others whether their logs hold it. Positions alone will not do, as a rebuilt group's terms start again.
