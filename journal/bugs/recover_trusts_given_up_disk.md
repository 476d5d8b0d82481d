# A recovery trusted a disk that a rebuild had given up

A model found it, while it tested the [one plan for a recovery](../recovery-plan.md). No release had it.

**How it showed.** After a rebuild, a lost sequencer returned on its old disk, whose log was longer. `recover --keep LEADER` trusted that disk, and waited for ever. If the leader then restarted, its receipt was broken.

**Cause.** The plan chose the longest log, and lengths do not compare across rebuilds or leaders.

**Fix.** It asks each replica for the era and the term of its log, and compares those first, as the replicas do among themselves.

**Test.** `recover_trusts_given_up_disk.py`.

**Cost.** Replicas have one more call for the admin. A replica of 0.7.0 lacks it, and the command then still goes by length alone.
