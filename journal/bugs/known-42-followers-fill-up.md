# Followers could fill their disks while the leader took trades

Found by a model that stressed real processes. It is fixed in part.

**Cause.** Only the leader's own disk and memory closed admission. A leader with room went on until both followers had stopped, and the group with them.

**Fix.** The leading sequencer asks its followers twice a second, and refuses trades while a majority of the group says that it is short. The ledger already went by a majority.

**Test.** `a_leader_with_room_refuses_while_both_followers_are_short_of_disk`.

**What remains.** One follower whose disk fills up still stops, cleanly. Refusing trades for it would let one node stop the cluster, and pausing it would not free its disk.
After a failed write or sync nothing says what the file holds, so it must read its disk afresh, which is what a start does. The group goes on, and a service manager brings it back once there is room.
`a_follower_waits_for_room_when_its_disk_is_full` is expected to fail.
