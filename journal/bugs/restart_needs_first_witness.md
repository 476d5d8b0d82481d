# One crash during a rolling restart stopped a healthy majority

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** One of three replicas was stopped with SIGTERM, and another crashed before it was back. In some turns it then waited for the crashed one.

**Cause.** It named only the first member that answered as its witness, and could resume only with that one.

**Fix.** Every member that sees the stop is a witness. A replica with its memo resumes with any one of them. Without a memo, it needs them all.

**Tests.** The script, and a test in `crates/replication/tests/group/resuming.rs`. The model of resuming now has larger sets of witnesses, and loses a commit if one of two may speak alone.

**Cost.** If one of three reboots in an orderly way and another crashes meanwhile, the first now always waits, where it used to wait if the crashed one had answered first.
No rule can serve both cases. Say that A may go on with B alone. C then cannot tell a rebooted A from a copy of A's disk that lacks what A and B have since committed. A stop also waits up to a second for a silent member.
