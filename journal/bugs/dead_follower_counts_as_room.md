# A follower that was down counted as having room

A model found it on real processes, in release 0.7.0.

**How it showed.** One sequencer was down and another nearly full. The leader gave receipts until that one had run out, and 89 settled late.

**Cause.** The leader took only those followers out of the majority that answered with a lack.

**Fix.** Once any follower has reported a lack, the leader needs a majority that answers, keeps up and lacks nothing. A follower that falls silent is taken to lack what it last did. The ledger likewise no longer counts the room of a replica that is behind.

**Cost.** While one follower is short, trades are also refused whenever the other takes over a second to answer. A new leader learns of its followers within about a second, and the reserve covers that.

**Test.** `tests/repro/dead_follower_counts_as_room.py`, and the simulator's fault `short-disks`, which plays all 27 mixes of well, short and down with a restart.
