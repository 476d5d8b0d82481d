# A power cut and a flipped bit silently dropped a lone replica's final blocks

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** A lone ledger replica lost power, and a record that it had synced eight blocks earlier was damaged. It cut the log there, and became ready at height 1.

**Cause.** The mark of how far the log is synced was never synced itself, so after a power cut the damage lay beyond it.

**Fix.** A group's only voter syncs the mark before it acknowledges anything. Other replicas sync it at most once a second, as a wrong cut there only makes an old copy, which the survey allows for.

**Tests.** The script.

**Cost.** A lone replica makes two syncs for each commit. That was not measured.

**What remains.** If a majority of a larger group loses power, and each also has damage in its last second of log, that damage is still cut as a tear.

**Tried.** Having every replica sync the mark before it acknowledges would close that. It was built, and the simulator then showed a wait of 309 ms after a leader's death, where 300 ms is the most allowed. The same test passed without it.
On one virtual disk, a second sync took an 8 KB append from 0.36 to 0.51 ms. The change was left out, as it would only report a loss that a majority of damaged disks has already caused.

A second try synced the mark before each entry was acknowledged, but not for a vote, on which no confirmed command rests. The four seeds of that test then waited for 42 to 282 ms.
[That patch](../mark-synced-with-each-entry.patch) is the fix left to finish. It has no test of its own yet, and the simulator's other schedules were not run with it.

**Rejected.** Taking a sound record after a bad one for proof of damage. Sectors of one write can land out of order, so a plain power cut could then stop a lone replica for good.
