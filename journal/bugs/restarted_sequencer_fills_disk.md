# A restarted sequencer filled its disk with a snapshot, and stayed down

A model found it in a run at 20,000 trades a second, on release 0.7.0.

**How it showed.** A follower was restarted on a disk of 8 GB. It ran out in its next snapshot, and stayed down with 3.6 GB of its own log and snapshots. The lead had also moved five times in 82 s, as the members took turns at being short.

**Cause.** The size of a snapshot was known only once one had been written since the start, and even then it only closed admission. Nothing kept a follower from starting a snapshot that could not fit, and half of one stayed on the disk. A snapshot that was being written also counted twice.

**Fix.** The size comes from the manifest. A replica starts a snapshot only if it has room for a quarter more than the last, and for as much again as the log has grown since. Otherwise it is short of disk, and goes on with its log. So that this stays rare, it takes snapshots early and cuts its log to the latest once the log has half as much as is to spare. A failed snapshot is deleted at once, and a transfer that cannot fit is refused. While a second snapshot is on the disk, it counts as the room for the next.

**Cost.** Snapshots come more often on a tight disk, at most one for a quarter of their size in log. The estimate is cautious, so a replica may wait for room although its snapshot would have fitted.

**What remains.** A follower that has no room for a snapshot cannot cut its log. If the others go on trading, that log fills its disk in the end. It then waits for room, as before. Stopping its log sooner would gain nothing, as it could not vote without catching up.

**Test.** `tests/repro/restarted_sequencer_fills_disk.py`, the tests in `room.rs`, and the simulator's fault `short-disks`. The run at full size was not repeated.
