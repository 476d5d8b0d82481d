# Sequencers that an earlier release had rebuilt did not start after the upgrade

**Found by.** A model that did not write the code, on real processes.

**How it showed.** With a snapshot on only one of three, they all waited for "the data of members [0, 1], a majority, which is gone", and advised `trust_disk`.

**Cause.** Commit beddc04 recorded no era. A member whose snapshot showed a rebuild gave itself era 1. The others had the rebuild only in their logs, which they apply after they have joined, so they reported era 0 and counted as lost.

**Fix.** A rebuild by an earlier release begins its era with the first block that this release logs, which is the same entry on every member.
A backup from before that rebuild has no such entry, and counts as lost.

**Tests.** The script `upgrade_after_rebuild`, which needs the program of beddc04, and `a_rebuild_by_an_earlier_release_begins_its_era_with_the_first_block_after_the_upgrade`.

**Cost.** A backup from between that rebuild and the upgrade also counts as an empty disk. One that is restored during the upgrade itself is as dangerous as under the earlier release.

**Rejected.** Looking for the rebuild in the log at a start. Only applying the log tells whether the order was void, and a wrong era would discard sound disks.
