# One damaged follower stops all backups

A model found it on real processes, in 0.5.0.

**How it showed.** With one bit flipped in a follower's snapshot, ten backups in a row failed. Two sound replicas were up, and the damaged one was ready.

**Cause, traced by reading.** The backup always reads the same follower. It neither tries another nor reports the damage to that one.

**Fix.** If a member's copy is damaged, or it stops giving its data, the backup takes new images and reads the group's next member. It warns with the first one's address, and fails only once each has been tried. So a follower that restarts fails no backup either.

**Cost.** Damage that every replica has is read from each before the backup fails.

**Test.** `tests/repro/damaged_follower_stops_backups.py`.
