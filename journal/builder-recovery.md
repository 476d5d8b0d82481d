# A builder's trees, from the ledger alone

## The problem

Once building left the sequencers, their snapshots no longer carried the trees. A builder that is new, wiped or far behind has to get
them from somewhere, even when every other builder is gone too, and within the 10 minutes that a receipt allows.

The nullifier tree is public. The note tree was not: it was pruned to the paths of the live notes, and which notes are live shows which were spent.

## Options for the note tree

None of the rejected ones was built. Their figures are calculated.

| Option | Cost | Verdict |
|---|---|---|
| Ask the ledger for the live notes' paths | Grows only with the live notes | It tells a ledger replica which notes are spent |
| Sequencers keep the pruned tree | 230 bytes a live note in every snapshot, which is 460 MB for 2 million | It is the work that was being moved out |
| Copy from another builder | As above | There may be none |
| Sequencers list the live notes, and the builder prunes all leaves as they stream past | A second protocol, and encrypted checkpoints of 460 MB that may be written only once their batch is final | This was the first plan |
| **Keep every leaf, and let sequencers give each input's position** | 34 bytes a note on disk, and 8 more for each live note in a sequencer | Chosen |

With every leaf, a builder's disk is a function of public data. It needs no data key and no snapshot: the ledger's final state says what
the files should lead to, and going back is cutting three files. A restart, a stale disk, an empty one and damage all take one path.
It also serves a [rebuild of the sequencers](rebuilding-sequencers.md), after which any old note may be live. The pruned tree could not have held that.

A variant gave the builder an index from commitments to positions, so that sealed batches would not change. It would cost 37 more bytes a note,
and by estimate 12 CPU-ms a batch, for something that the sequencer's table of live notes has in the same cache line.

## The layout

Storing every level takes 64 bytes a note, and nothing would check what is read. We store levels 0, 4 and 8, and hash tiles of 16
back up to the levels in memory. Opening a leaf is two reads of 512 bytes and 30 hashes. Only the frontier of an aged chain's leaves is needed,
since none can be spent, so 200 million of them cost nothing.

## Going back

Witnesses are only in memory, so a restarted builder must go back to the final batch, which is 100 s behind at peak. The nullifier tree
could already go back to its *floor*, the checkpoint before the last. The floor is now also held at the ledger's final count. Changes
wait in memory that much longer: 780 MB at 50,000 trades a second, by calculation. An undo log would save that, and add a second way to crash.

## What it downloads

A recovery scan has 100 bytes a leg, of which 60 are needed. Nullifiers alone are 28, so no design is sublinear for an empty disk. A leaner call to the ledger
would save 40%, and taking the keys from a sequencer would add a second source to check. We kept the scan, which wallets already use.

On separate machines under 30,000 trades a second, a wiped builder's one scan gave only 37 MB/s, on 0.7 cores. We had assumed that it would fill the link. It waited for the ledger,
the link and its own decoding in turn. Four threads now each scan a stretch of up to 128 batches. That has not been timed yet.

## Copying from another builder

By calculation, a wiped builder would scan for 22 hours after a year at 1,000 trades a second, and the ledger's replicas would decode every batch for it. A builder that holds under half of the leaves now asks another for the rest first.
That step only fills the files. The usual recovery then checks them, so the second source needs no check of its own, which was our reason against one above.

| Option | Why not |
|---|---|
| Copy the derived tree too | Its leaves are swept in place, so the source would have to stop making checkpoints for hours. It is 104 bytes a nullifier against 60, and checking it means hashing it all anyway |
| Take the leaves from a backup | A builder would need the data key, which opens every private note |

`benches/recovery.sh DIR 200 5` gave these times from a wiped builder's start to its trees. It ran on three cores of a busy machine, with a lightly optimized build. The sizes are too small to say much of a year.

| Real nullifiers | From another builder | From the ledger | A first backup, once | A restore until trades are taken, with 3-second blocks, once |
|---|---|---|---|---|
| 1,910 | 48, 65, 83 ms | 60, 70, 76 ms | 39 ms for 1.8 MB | 21.7 s |
| 20,138 | 71, 81, 110 ms | 127, 143, 167 ms | 58 ms for 6.6 MB | 22.4 s |

Recovery still takes time in proportion to the state. By calculation a year's is 3.6 TB, which is 8 hours at 128 MB/s, and deriving the tree takes 5 more.
