# The nullifier store

[Nullifiers beyond memory](nullifiers-beyond-memory.md) replaced the paged design that this entry chose.

## The problem

The set starts at 200 million and grows by 864 million a day at peak. A replica must say exactly whether a nullifier is
spent, under the receipt path; open the indexed Merkle tree for each batch of 4,000; restart within 60 s; and fit a
node with 32 GiB of memory and an 8 GiB data disk. An earlier spike held everything in memory at 46 bytes an entry, which
on such a node ends at about 600 million: half a day.

The same spike measured fjall at 110,000 unauthenticated inserts a second with stalls of 0.8 s, and redb and LMDB at
3.5 and 23 KB written for each key. We did not run those again.

## What is kept

Only the keys, in the order spent, 28 bytes each. Everything else is rebuilt at each start. So there is no crash
consistency to get right beyond cutting the file back, and a snapshot is one file's length.

The plan was a checksum for each batch of keys. We left it out: a start recomputes the root anyway, and the root covers
every key and its position. The price is that damage is found for the whole file, not located.

## The two designs

**In memory** (commit `75baf95`). Keys and each key's successor in arrays, sorted buckets as the index, and the
lowest three tree levels recomputed on demand. 50 bytes an entry.

**Paged** (kept). The obvious way is to map those same arrays from files. We did not build that, for two reasons that
are arithmetic and not measurements. Each insertion would dirty three or more random pages, 120 MB/s of writing at peak
beside the log's fsyncs. And a start links each key to its successor, one random page per entry, which is over an hour
for each 200 million that are not in memory. Instead:

- A start is an external sort in three passes, all of long runs.
- Leaf hashes are stored, so an insertion needs no keys but its two neighbours'.
- The index is 4,096 immutable runs of 8-byte entries, each with a small sorted buffer. It holds 36 bits of a key, so
  a look-up of an unspent nullifier is one read, and 0.3% need a second.
- Changes to leaves on disk wait in memory, 128 to a chunk of 64 KiB.
- Chunks stay in memory up to a budget and go to disk after that, so one code path serves both.

## On an idle machine, to a billion

`crates/store/examples/nullifiers.rs` on a 32-core AMD EPYC virtual machine with AVX-512 and 125 GiB, running nothing
else. The runs at 200 million were pinned to 8 cores and inserted 1,000 batches of 4,000 with witnesses. Those at a
billion had all 32 cores and inserted 500. One thread looked up unspent nullifiers meanwhile. Each cell is the median
of three runs, with the range in brackets.

"Paged, earlier" is `3657b9b`. It inserts in the same way as the in-memory design, so those two rows compare the
designs. "Paged" has the later work in [the builder](builder.md), most of which the in-memory design could have had too.

| Entries | Design, budget | Restart, s | Batch p50, ms | Batch p99, ms | Inserts/s, thousands | CPU an insert, µs |
|---|---|---|---|---|---|---|
| 200 M | In memory | 15.1 (13.2–17.7) | 25 (24–29) | 34 (32–34) | 159 (139–160) | 21 (20–23) |
| 200 M | Paged, earlier, 10,900 MiB | 12.8 (12.8–12.9) | 27 (26–28) | 35 (34–35) | 149 (141–150) | 29 (28–30) |
| 200 M | Paged, 10,900 MiB | 13.7 (13.6–15.4) | 17 (16–17) | 20 (19–21) | 234 (232–247) | 21 (20–21) |
| 1 B | In memory | 30.6 (29.2–32.7) | 38 (34–39) | 49 (46–52) | 105 (101–114) | 43 (38–43) |
| 1 B | Paged, the default 42 GiB | 33.6 (33.4–34.0) | 21 (21–21) | 26 (26–26) | 186 (186–191) | 36 (36–37) |
| 1 B | Paged, 10,900 MiB | 34.9 (34.8–35.1) | 21 (21–22) | 27 (26–28) | 189 (184–191) | 38 (37–38) |

| Entries | Design, budget | Look-up p50, µs | p99, µs | p99.9, µs | Slowest of all, ms | Resident (highest peak in a restart), GiB | Disk, GiB |
|---|---|---|---|---|---|---|---|
| 200 M | In memory | 0.9 (0.9–1.0) | 2.9 (2.9–3.1) | 20 (13–27) | 4.7 | 10.2 (11.6) | 5.3 |
| 200 M | Paged, earlier, 10,900 MiB | 1.6 (1.6–1.8) | 3.5 (3.3–3.7) | 16 (14–20) | 3.3 | 8.7 (9.8) | 5.3 |
| 200 M | Paged, 10,900 MiB | 1.3 (1.2–1.4) | 3.2 (3.2–3.8) | 13 (12–16) | 2.8 | 8.8 (9.8) | 5.3 |
| 1 B | In memory | 1.1 (1.1–1.2) | 3.3 (3.3–3.7) | 32 (29–38) | 7.4 | 50.3 (51.5) | 26.1 |
| 1 B | Paged, the default 42 GiB | 2.0 (1.9–2.2) | 7.8 (7.0–8.7) | 32 (27–34) | 2.6 | 42.4 (45.8) | 26.1 |
| 1 B | Paged, 10,900 MiB | 2.9 (2.8–3.2) | 9.1 (8.4–9.9) | 38 (37–41) | 2.4 | 14.1 (16.5) | 56.3 |

A first start also writes the key file. It took 16 to 25 s at 200 million. At a billion it took 77 to 93 s in memory
and 53 to 86 s paged.

This confirms the choice. In memory, a look-up is 0.4 to 1.8 µs quicker at the median and a restart at a billion is a
tenth shorter, but a billion needs 50 GiB, which a node does not have.

**The last row is a best case.** It has a 32 GiB node's budget, but this machine's page cache had room for all 56 GiB
of files. Such a node would cache about a quarter of them, and fall between this row and the runs with no cache below.
We did not measure that. Nor did we run a billion on 8 cores: five times the restart at 200 million is about 70 s.

## Earlier, on a busy machine

`crates/store/examples/nullifiers.rs`, 8 threads, AVX-512, batches of 4,000 with witnesses, and one thread looking up unspent
nullifiers meanwhile. **The 32-core machine was shared and badly overloaded** (load 45 to 125), so compare CPU time;
wall times and tails mostly show the other work. One run each. The three at 200 million ran at the same time and inserted
16 million, enough for the chunks on disk to be rewritten. Those at 500 million inserted 2 million. That size is what
25 GB of disk allowed. 10,900 MiB is the default budget on a 32 GiB node.

| Entries | Design | Resident | Restart, CPU-s (wall) | CPU an insert | Inserts/s | Look-up p50 / p99 / p99.9, µs |
|---|---|---|---|---|---|---|
| 200 M | In memory | 11.3 GB | 146 (26 s) | 21 µs | 54,000 | 1.6 / 4.6 / 866 |
| 200 M | Paged, 10,900 MiB | 9.5 GB | 179 (86 s) | 30 µs | 43,000 | 3.0 / 7.6 / 41 |
| 200 M | Paged, no budget | 1.0 GB | 160 (49 s) | 41 µs | 35,000 | 5.4 / 17 / 75 |
| 500 M | In memory | 27.1 GB | 350 (56 s) | 30 µs | 64,000 | 1.7 / 5.3 / 107 |
| 500 M | Paged, 10,900 MiB | 13.5 GB | 385 (68 s) | 39 µs | 102,000 | 4.0 / 13 / 44 |

The paged design also reads its key file, and any chunks on disk, through the page cache, which "resident" leaves out
and which held them all in these runs. To see it with no cache, we dropped its files from the cache every 0.1 s:

| 100 M, no budget, no cache | Restart | Inserts/s | Look-up p50 / p99, µs |
|---|---|---|---|
| 8 threads | 23 s | 7,800 | 139 / 625 |
| 32 threads | 19 s | 8,900 | 155 / 893 |

More threads barely helped. The virtual disk was giving 45,000 reads a second, about five for each insertion.

Two earlier runs of the paged design at 200 million, pinned to 8 cores while the machine was quieter (load 6 to 27), and
with six levels recomputed instead of five:

| Budget | First start | Restart | Inserts/s | Look-up p50 / p99, µs |
|---|---|---|---|---|
| All in memory | 17 s | 11 s | 122,000 | 2.1 / 4.4 |
| None | 25 s | 15 s | 102,000 | 3.2 / 8.0 |

## Chosen: paged, with a third of memory as its budget

We chose on the busy machine's figures. In memory an insertion cost a quarter to a third less CPU, and a look-up 1.5 to 2 µs less. At the 10,000 nullifiers a
second of peak load that is a tenth of a core, and nothing against a receipt's milliseconds. In exchange the paged set
keeps only 5 bytes an entry in memory for certain, where the other keeps 50. Its readers also locked one shard of 4,096,
where the other's share one lock on the keys with the writer; that is the likely cause of the 866 µs. They now take no
lock at all.

## Smaller choices

Levels recomputed above the stored leaves, at 10 million entries, two runs each on the shared machine:

| Levels | Bytes an entry, never paged | Inserts/s, 1 core | 8 cores |
|---|---|---|---|
| 6 | 1 | 41,000; 44,000 | 168,000; 98,000 |
| **5** | 2 | 69,000; 56,000 | 223,000; 112,000 |
| 4 | 4 | 92,000; 91,000 | 289,000; 251,000 |

Six was the first guess, and left no margin over 100,000 a second. Four would lower the ceiling that paging is meant to
raise.

We guessed that waking threads for each upper level was what made batches slow on a busy machine, and tried keeping
those levels on one thread. Three runs gave 54,000 to 159,000 inserts a second against 55,000 to 97,000, which shows
nothing, so the change was dropped.

## What is still a ceiling

- **Restart time** grows with the set. From the quiet runs we estimate 60 s at about 800 million on 8 cores. Beyond
  that the derived data would have to survive restarts.
- **Disk reads**, once the set is many times the size of memory. 5,000 trades/s would need about 60,000 random reads a
  second, look-ups included (an estimate), which this disk does not give.
- **The data disk.** 8 GiB holds 306 million keys. The replica then refuses trades.
- Two keys with the same first 36 bits cost a look-up one more read. Aiming a key at given bits takes 2^36 hashes and a
  fee, and slows only look-ups that land beside it.
