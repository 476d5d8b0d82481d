# A spent set without a tree

## The problem

Sequencers only need to know which nullifiers are spent, but the set that they held was also a Merkle tree. That cost 15 µs an
insertion and 32 more bytes a nullifier, and its checkpoints synced leaves and a log of changes on the disk of the Raft log. At 30,000
trades a second, receipts stalled five times for 170 to 230 ms, and those syncs were the suspect.

The root did a second job, though. It was the only check that a key file copied from another replica, or left by a crash, was the right one.

## What replaces the root

| Option | Why not |
|---|---|
| Keep the root | It is the whole cost |
| BLAKE3 of the key file | The library cannot save a hasher's state, so each start would read 5.6 GB at 200 million |
| A sum of one hash for each key | A start could trust it, but it would say nothing about the checksums, which every read relies on |
| **BLAKE3 of the checksums, and of the last keys** | Chosen |

The file already had a CRC-32 for every 128 keys. They are 6 MB at 200 million, so a start hashes them all, and the hasher is then
carried along. A damaged span of keys passes with a chance of 2^-32, as any read of it did before. The seal is no defence against
forgery, and needs none: replicas trust each other.

It also fixed a wrong diagnosis. Damage to the checksums used to be reported as damage to the keys, with the advice to empty the data
directory, which on a lone sequencer destroys the only copy. Now a mismatch first hashes the checksums again, and blames the keys only if they are sound.

## One set, with or without a tree

The set with a tree holds the one without. Opening, the choice between resuming and deriving, the external sort and the checkpoint are
written once, and the tree adds its own files to each. We did not build two checkpoint records, one for each part, because
a crash between them would leave two lengths to reconcile.

## Checkpoints

A background thread syncs the key file and the index after every batch, so a checkpoint finds little to do. Before, it left the key
file to the snapshot. The index is now rewritten once for every 16th of its size that is added, where it was a 32nd. By calculation that halves its
writing to 144 bytes a nullifier, for a quarter of a byte more memory. We did not measure that change by itself.

`--example spent` appends at 150,000 trades a second, beside a thread that writes and syncs 100 KB every 2 ms, as the log does.
This run had 100 million nullifiers, on a machine with a load of 76 on 32 cores and a shared disk.

| | p50 | p99 | Longest |
|---|---|---|---|
| The log's syncs, with the set idle | 1.9 ms | 8.3 | 15.1 |
| While it appends, with four checkpoints | 1.9 | 9.2 | 17.9 |

The checkpoints took 6 to 44 ms, on their own thread. A trade took 2.2 µs of the appending thread, against 30 CPU-µs with the tree.
A restart took 0.2 s. This shows that the new checkpoints do not stall the log. It does not show that the old ones caused the stalls.

On 8 cores of an idle machine, at 200 million, one run gave 0.65 µs a trade and checkpoints of 3 ms. The log's p99 went from 1.2 ms to 2.0, and
its longest sync from 4.8 to 4.3. A restart from the page cache took 0.05 s, deriving the index 5.8 s, and an aged genesis 10 s.

## Old snapshots

They have a root and no seal. So the first start after an upgrade builds the tree once in scratch space, checks the root, and
throws the tree away. Reading the old checkpoint instead would have kept its format alive, to save half a minute once.
