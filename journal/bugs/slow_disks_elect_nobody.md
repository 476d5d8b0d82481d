# Replicas whose disks were all slow elected nobody

A model found it on real processes, in release 0.7.0.

**How it showed.** With syncs of 1.5 s, three running sequencers had no leader for a minute, and a receipt settled late.

**Cause.** An election takes four syncs in turn, and Raft's timeout is 200 to 400 ms. So each election was overtaken by the next. A vote could also wait for nine syncs, while the log started a new file and replaced its ring.

**Fix.** A member that has stored a vote neither asks for nor grants a pre-vote for 100 ms and three times what that sync took. The wait doubles with each failed term, up to 20 s, and ends when a leader commits. A vote and a leader's first entry never start a new file. The ring's old copies are overwritten in place, so erasing the log adds three syncs and not eight.

**What failed.** The wait alone gave an election in 6 s, but the winner then needed 10 s more for its first entry. That is also the time after which a leader gives up for lack of progress.

**Cost.** If a leader dies before its first commit, the next election starts that much later. With quick disks that is 100 ms.

**Test.** `tests/repro/slow_disks_elect_nobody.py`, the simulator's fault `slow-disks`, and the test in `restraint.rs`.
