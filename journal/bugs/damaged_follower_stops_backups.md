# One damaged follower stops all backups

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** With one bit flipped in a follower's snapshot, ten backups in a row failed. Two sound replicas were up, and the damaged one was ready.

**Cause, traced by reading.** The backup always reads the same follower. It neither tries another nor reports the damage to that one.

**Test.** `tests/repro/damaged_follower_stops_backups.py`, which is expected to fail.
