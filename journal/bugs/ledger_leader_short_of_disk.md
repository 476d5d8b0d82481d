# A ledger leader that alone was short of disk refused every post

Found by a model, testing the released code on real processes.

**How it showed.** It kept the lead and made blocks, so receipts passed their deadline, while the other two replicas had room.

**Cause.** The leader's disk counted for the whole group, but only sequencers told their replica of a shortage.

**Fix.** A ledger replica lacks `room` below its reserve, and `room_for_posts` below half of it, under [the one rule](../fitness.md).

**Tests.** `tests/repro/ledger_leader_short_of_disk.py`.

**Cost.** As equal disks fill, the lead may move once or twice at each of the two marks.
