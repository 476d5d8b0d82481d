# A power cut and a flipped bit silently dropped a lone replica's final blocks

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** A lone ledger replica lost power, and a record that it had synced eight blocks earlier was damaged. It cut the log there, and became ready at height 1.

**Cause.** The mark of how far the log is synced was never synced itself, so after a power cut the damage lay beyond it.

**Fix,** which [the ring](../one-sync.md) has replaced from format level 3. Every replica syncs the mark before it acknowledges an entry. It does not wait for the mark after a vote, on which no confirmed command rests. A vote that is cut by mistake makes an old copy, which the survey allows for.

**Tests.** The script, and those in `crates/replication/src/log/power_cuts.rs`.

**Cost.** Each commit takes two syncs on every replica, one after the other. On one virtual disk, the second took an 8 KB append from 0.36 to 0.51 ms.

**Tried.** At first only a lone voter waited for the mark, and others synced it once a second. A majority that lost power, each with damage in its last second of log, then still dropped confirmed entries.
Waiting for the mark after votes too made the simulator show a wait of 309 ms after a leader's death, where 300 ms is the most allowed.

**Rejected.** Taking a sound record after a bad one for proof of damage. Sectors of one write can land out of order, so a plain power cut could then stop a lone replica for good.
