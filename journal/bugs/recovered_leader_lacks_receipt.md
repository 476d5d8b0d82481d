# A recovery from the leader lost a receipt that it had given

A model found it on real processes, in release 0.7.0.

**How it showed.** One sync of the leader was slow, and all three sequencers then crashed. After `cluster recover` from the leader's disk, its last receipt was `broken`.

**Cause.** Two followers are a majority of three, so Raft committed and applied an entry that the leader's own writer had not reached.

**Fix.** A member applies an entry that it proposed only once its own log is synced that far. Every answer comes from applying, so this covers the ledger too. A new leader's first entry is its own, so it also has all that came before.

**Not chosen.** The leader could hold back its followers' acknowledgements. But they would then look far behind, and a leader whose disk hangs would find no successor.

**Cost.** A command waits for the slower of the leader's disk and the quicker follower's. The leader starts its sync before it sends, so equal disks should add little; that was not measured. A leader whose disk is slow or hangs now holds up its answers until it has handed over, which takes about four seconds.

**Test.** `tests/repro/recovered_leader_lacks_receipt.py`. The slow leader can now hand over before the crash, so the script keeps the disk of whichever replica led last.
