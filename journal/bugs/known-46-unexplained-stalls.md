# Some short stalls and some memory were never explained

**Found by.** A model, in load runs on several machines.

**How it showed.** Receipts stalled for 170 to 230 ms at 30,000 a second, and for up to 230 ms at snapshots. Exchanges stalled for 100 to 250 ms, and a leader held 1.2 GB more than a follower.

**Open.** They were not reproduced. That needs those rates on machines that run nothing else, and on a shared one the scheduler alone makes stalls of this length. The sequencer's stalls were also seen on code that has since been replaced.

No run lost anything or answered wrongly in one. `veil_stage_seconds` now says in which stage a wait goes, and a node keeps freed memory for an hour on purpose, which may be the leader's 1.2 GB. That was not confirmed.
