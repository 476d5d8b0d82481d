# Followers could fill their disks while the leader took trades

Found by a model that stressed real processes.

**Cause.** Only the leader's own disk and memory closed admission. A leader with room went on until both followers had stopped, and the group with them.

**Fix.** The leading sequencer asks its followers twice a second, and refuses trades while a majority of the group says that it is short. The ledger already went by a majority.

**Test.** `a_leader_with_room_refuses_while_both_followers_are_short_of_disk`.

**One follower.** One whose disk filled up still exited, and had to be started again. After a failed write or sync nothing says what the file holds, so it must read its disk afresh, which is what a start does.
So `veil node` now stays up, says that it waits for room, and runs its own command again once there is some. That covers leaders and builders too, and whichever part of the node met the full disk.
The first version looked its program up only then, and so exited if an upgrade had replaced that file.
The tests are `a_follower_waits_for_room_when_its_disk_is_full` and `tests/repro/full_follower_waits.py`.

**Weighed and dropped.** Refusing trades for one follower would let one node stop the cluster. Pausing its appends below a reserve would not help when another program fills the disk between two checks.
Starting again inside the old process would keep whatever threads and locks the failure left behind.
