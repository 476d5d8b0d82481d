# Writing the order table in pieces

## Problem

A snapshot encoded the whole order table into one buffer, sealed it and wrote it. Loading read that file and opened it into a second buffer. A model checked each of the feared harms.

| Fear | Finding |
|---|---|
| Receipts stall | No. The table is frozen, and is encoded on a background thread. In [five minutes at 24,000 trades a second](where-time-goes.md), with eleven snapshots, the only pauses of over 240 ms were four closures of admission |
| A limit on size | No. The cipher takes 64 GiB, and transfers and backups cut every file into pieces of their own. This is by reading |
| Memory | **Yes.** In that run a sequencer's memory rose in steps of 0.4 to 0.8 GB, which fit the snapshots but were not traced to them. The buffer is not covered by `reserves.memory_mib`, and every replica needs it at about the same time |

## What is built

From format level 3 the table is encoded straight into pieces of 1 MiB, which is the step in which such files were already synced. So writing takes 2 MiB and loading 3, whatever the table's size.
Each piece is sealed with the tag of the one before, and only the last is short. A number in the context would also fix their order, but would let pieces of two snapshots mix.

The gain in memory has not been measured on a running cluster. A snapshot takes as long as before, since it writes the same bytes at the same pace. That was 138 of the 300 s in the run above, so writing only what has changed is what to try next.
