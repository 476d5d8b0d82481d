# One sync for each commit

A model designed this, built it and ran its tests.

## The problem

Since [a torn tail hid damage](bugs/torn_tail_hides_damage.md), each commit took two syncs in a row: the log's file, and then a mark of how far that was synced. The first also wrote the file's new length through the file system's journal.
Every receipt waits for that. It was not even safe, as recovery read a torn mark as zero. A power cut that tore the mark, together with one damaged record, dropped confirmed entries in silence.

One sync cannot record that it ended. So after a power cut, a damaged last write looks just like a torn one, and a lone replica has nobody to ask. The way out is to make the question needless, by writing the last group so that it survives a damage.

## Options

| Design | Syncs | Bytes written for a small group, and a large one | Verdict |
|---|---|---|---|
| The file, then a mark (0.6.0) | 2, one with metadata | 1 and 1 | Slow, and has the hole above |
| A mark of the write before, under the same sync | 1 | 1 and 1 | Damage to the last write passes for a tear |
| A mark of this write, under the same sync | 1 | 1 and 1 | A plain power cut passes for damage, which stops a lone replica for good |
| Two slots at the head of each file, with a copy of the last group | 1, with metadata | 2 and 1 | Safe. A Python prototype took 0.75 and 0.96 ms for 8 KiB, where two syncs took 1.26 and 1.79 |
| The same, in files that are filled with zeros ahead of time | 1 | 3 and 2 | Safe. The prototype took 0.42 and 0.64 ms. It needs a new format of the files, and a thread that makes them |
| **A ring of fixed size with two copies, beside files that are synced seldom** | 1 | 3 and 1 | Chosen |

The ring has the latency of filled files, and only 2 MiB are ever filled. The files of records keep their format, so every older log opens with the same code, and a running replica can switch when the level is raised.
It also costs the least where bandwidth is short. A busy disk makes groups grow, and large ones bypass the ring.

Reusing old files would have saved the zeros too, but it keeps trades on the disk after they should be gone. For the same reason, the ring is made anew whenever the log is asked to erase a file.

**A wrong first plan.** The ring was to hold one frame for each group, with recovery following the chain of frames. But frames of a new turn end in the middle of old ones, and the ledger's log holds bytes that strangers choose. They could have planted a frame there.
Now every 4 KiB block has its own header, so no client's byte is ever read as one, and recovery needs no order.

## Measurements

`cargo run --release -p veil-replication --example commit DIR LEVEL` times the commits of a lone replica, one at a time. These are two alternate runs of each level, on ext4 on a virtual disk. The machine was busy and the build had little optimization, so they only show the shape.

| Command | Two syncs, p50 in ms | Ring, p50 | Two syncs, p99 | Ring, p99 |
|---|---|---|---|---|
| 1 KiB | 0.77, 0.85 | 0.44, 0.49 | 1.4, 1.9 | 0.9, 1.4 |
| 8 KiB | 0.95, 0.98 | 0.49, 0.56 | 1.9, 2.4 | 1.5, 1.7 |
| 32 KiB | 0.99, 0.87 | 0.57, 0.60 | 2.1, 1.7 | 1.7, 1.9 |
| 64 KiB | 0.90, 0.84 | 0.66, 0.77 | 1.9, 1.3 | 1.9, 2.5 |
| 128 KiB | 1.02, 0.95 | 0.89, 0.88 | 2.0, 2.3 | 2.1, 2.1 |
| 255 KiB, copied | 0.99, 1.13 | 1.40, 1.19 | 1.7, 2.4 | 5.1, 3.0 |
| 1 MiB, not copied | 1.54, 1.51 | 1.52, 1.50 | 6.4, 6.3 | 5.2, 5.2 |

The first guess was to copy up to 256 KiB. That lost, so the limit is 128 KiB.

In 12 s at 100 trades a second, `strace` counted 971 syncs of one sequencer's ring and 3 of its file, for about 1,090 entries. Release 0.6.0 made 2,114 syncs for about 1,130. Entries that arrive together share a sync.

**The roofline.** A durable write needs one round of writes and one flush, which is what a small commit now takes. A disk that writes B bytes a second carries B/3 in small groups and B in large ones.
What is left is the commit that finds the ring full. It syncs up to 1 MiB of the file and then a mark, which happens once in 254 small commits, and once in 15 of 64 KiB. If that shows in the tail at high rates, another thread could sync the file while the ring is half full.

## Tests

`crates/replication/src/log/power_cuts.rs` notes the files at each sync of the real code. It then gives recovery every state in which each unsynced sector is old, new or garbled, and each of those with every single damage: a garbled sector, a file that is cut short, or a missing file.
That is about 3,000 cuts and 125,000 damaged states, with no silent loss and no false alarm. With only one copy in the ring, the test fails.

Like every layout here, this assumes that a torn write does not harm the earlier bytes of the sector that it appends to.

## Level 2

A node of 0.6.0 must be able to take the data back, so level 2 keeps its mark. That is now written only between a sync of the log and its own sync, and no longer after a vote. So a torn mark means that the files were whole, and any bad record beside it is damage.
A single mark left one case open: the mark is torn, and the log has also lost its last file or been cut exactly between two records.

So there is a second file, and commits write the two in turn. A power cut tears at most the mark of a commit that was never acknowledged, and the other covers all that were. That costs no further sync, and the exhaustive test now allows no loss at this level either.
Replacing one mark by a rename would have needed no new file, but a third sync in each commit. Release 0.6.0 ignores the second file, and deletes it with the rest of a log that it discards. Offsets only grow, so the stale mark that it leaves is still true.
The one price is that 0.6.0, as it takes the data back, may read a mark that is one commit old.
