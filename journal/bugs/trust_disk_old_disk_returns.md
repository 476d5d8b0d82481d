# After `trust_disk`, one old disk undid all that was confirmed since

Found by a model, testing real processes.

**How it showed.** A group went on from one vouched disk. A follower was later started on a disk that had been given up. It was elected, and a receipt from after the recovery was broken.

**Cause.** The vouched member went on from its own term, and the given-up disks had later ones.

**Fix.** The upper half of a term is now its *reign*. A vouched member starts a new one, from the time or else by counting on. Once any log has an entry of that reign, a starting member that has
neither such an entry nor such a vote counts as lost, and copies everything again. Until then a longer log still wins, so vouching gives up no more than it did. This holds in all three groups.

**Tests.** `a_disk_that_was_given_up_for_a_vouched_one_undoes_nothing_when_it_returns`, a test of the rule in `survey.rs`, and `tests/repro/trust_disk_old_disk_returns.py`.

**Cost.** A sound member that was down during a vouched start copies everything again.

**Not chosen.** A later term alone would stop the old disk from winning, but it would keep a snapshot of entries that the group no longer has. A new reign for every new group would cover most
rebuilds too, but members that had started on empty mount points would then outrank their real data.
