# A repeated `recover` took the returned old majority for recovered

**Found by.** A model that did not write the code.

**How it showed.** It exited 0. The first new machine then ended the old ones, and no command was left to trust a disk.

**Cause.** The first check asked only for a leader, where the later one also asked for a majority at the listed addresses.

**Fix.** There is one test of health, `Survey::serves`.

**Cost.** None.

**Tests.** `rerun_recover_believes_old_majority.py` and `a_follower_that_hears_from_a_leader_stops_new_moves_but_not_a_rerun`.
