# One flipped bit on the leading sequencer ruined a sound follower

Found by two models, testing the released code on real processes.

**How it showed.** A follower that needed a snapshot took the leader's damaged nullifiers, gave up its own data and crashed at every start. With a bit flipped in the snapshot's own
files, the leader sent the same copy for ever.

**Cause.** The snapshot was published before anything had checked the keys, and the sender never learned that its copy was bad.

**Fix.** The receiver checks the keys against the snapshot's seal first, and mends them as [the ledger's archive](archive_damage_copied.md) is mended. The sender is told. It mends its
keys in place, and takes a new snapshot if a file of the old one has changed.

**Tests.** `damage_on_the_leader_reaches_no_member_that_is_refilled_and_is_mended`, `tests/repro/damage_spreads.py`, and `tests/repro/damaged_snapshot_source.py` with and without `live`.

**Cost.** An install reads the whole key file once more. A seal does not say where the damage is, so mending compares the whole file with another member's. If the damage is in the file of
a batch, transfers wait until that batch is final.

**Not chosen.** A leader that stops and rejoins as lost would leave a group of three with two lost disks whenever the receiver was empty.
