# `cluster remove` left only a replica whose disk hung

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** The two healthy replicas of three were removed, although the third was not ready. The ledger then had no leader.

**Cause.** A replica counted as ready for good once it had caught up.

**Fix.** The leader and the commands now go by what `/ready` goes by, for a removal, a new vote and a move. A leader that is to leave hands over only to a member that is quick now, and leads on otherwise.

A replica needs 10 s to notice that its disk hangs. So the command also counts only those that have applied all that the leader had when it first asked. A disk that hangs after that holds the group up as it would a moment after the removal.

**Tests.** The script, and `remove_trusts_fresh_hang.py`.

**What the first version broke.** A model found that the command no longer counted a newcomer that lacked only its vote. It counts again. The leader of 0.5.0 also refused to remove its last voter before the newcomer had that vote, although the steps of a change give it first.
It now takes that order if every member that stays is ready. See `the_last_voter_can_leave_to_a_newcomer_that_lacks_only_its_vote`.
