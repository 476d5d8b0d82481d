# Nullifiers beyond memory

## The problem

At peak the set grows by 864 million a day. The [earlier design](nullifier-store.md) kept only the keys and rebuilt the
rest at every start: 10 to 14 s at 200 million, and by estimate 70 s at a billion on 8 cores. Once its files left the page
cache it took 7,800 insertions a second, as each needed five reads, one after another.

The aims were 60,000 insertions a second at a billion in 8 GiB, or 80% of what the disk's random reads allow; a restart
within 15 s at any size; and no loss of speed at 200 million.

## The roofline

The tree's leaves are in the order spent, and an insertion changes the leaf of the key before it, which is anywhere. So it
needs one read by key and at least one by position. Sorting a batch does not help: 4,000 keys in 8 million pages never
share one.

| Layout | Bytes a nullifier | Random reads, with the look-up | Built |
|---|---|---|---|
| Earlier: index, keys, leaf hashes | 68 | Index, two keys, hashes: 4, and the index again | Yes |
| **Index, keys, next keys** | 69 | Index, keys, next keys: 3 | Chosen |
| Index, keys, and leaves with both keys | 101 | Index, leaf: 2 | No |
| The same with no key file | 73 | 2 | No |

The third would give about 60% more insertions from one disk, for twice the sweep's writing. It would also take 22 GB at
200 million, where our nodes have 24 GB free for everything. The fourth changes the file that replicas copy and that every
rebuild starts from. We rejected both on this arithmetic and did not measure them.

With 8 GiB at a billion, about half of the index stays cached, which leaves 2.6 reads. `fio` gave 97,000 to 251,000 random
reads a second on our virtual disks, so the roofline is 37,000 to 97,000 insertions a second, depending on the machine.

## The design

- **Next keys instead of leaf hashes.** A page has 128 of them, and its other 512 bytes are just enough for the root of
  every 8 leaves. Opening a leaf takes 30 hashes, as before, and memory holds only the levels above the pages: half a
  byte a leaf, where it was two. The hashing also checks what was read.
- **Overlapped reads through the page cache.** `preadv2` with `RWF_NOWAIT` takes what is cached, `fadvise` starts the
  rest, and then the thread waits once. It needs no unsafe code and no cache of our own.
- **Changes wait for a sweep.** Writing each through would be 60,000 random writes a second. A lap of the sweep is at most
  33 million insertions, which bounds both the memory and what a start replays.
- **Leaves are written in place, and the index is not.** A torn page of leaves differs only where the log overwrites it
  again, and a stale one fails its hash. A stale page of the index would call a spent nullifier unspent, with nothing
  to contradict it until the batch is built. So runs are immutable, and their checksums chain up to the checkpoint.
- **The floor.** A replica starts from its last snapshot, which is behind the set. Nothing later than the checkpoint
  before the last is written to the files, so going back is only a shorter replay, and there is no undo log.
- **The keys stay the truth.** Any doubt about the rest means a rebuild, so the format of 0.2.0 opens unchanged.

## Against libraries

`9bf473b` has the program. It gives each library less than the whole job: find the key before, read its group of 8 leaves,
and write both, with no hashing and no upper levels. Reads ran on 32 threads. All rows are one run on one 8-core node, with
100 million entries in 620 MiB, a tenth of the target's scale. `fio` gave that node 160,000 to 173,000 reads a second.

| Store | Insertions a second, in successive stretches | Read for each | Written for each | Slowest batch |
|---|---|---|---|---|
| RocksDB 11.8 | 35,400; 29,800; 27,800 | 16 to 22 KB | 0.8 to 1.4 KB | 187 ms |
| fjall 3.1 | 28,600; 23,900; 9,300 | 31 to 130 KB | 0.3 to 1.2 KB | 4 s |
| redb 5.0 | 7,400; 7,000; 6,900 | 12 to 13 KB | 24 KB | 745 ms |
| Ours, with hashing and witnesses | 34,400; 27,100 | 16 to 19 KB | 1.0 to 1.6 KB | 203 ms |

We expected to beat RocksDB easily, and at this scale we only tied. The scale is hard on our set, which took 560 MiB itself.
That left it almost no page cache, so it probably read each index page twice. RocksDB was still slowing after 1.9 million insertions,
because a search for the key before cannot use its filters and reads every level. Ours levels off at 12 KB at the full
scale. RocksDB would also need the upper levels, the floor and the checks built on top, and a C++ build in every wallet.
We did not tune it, nor run it at a billion.

The earlier design, at the same size in about 800 MiB, took 11,500 a second on a node whose disk gave 97,000 reads. Ours took 22,700
there.

## At a billion

One run, `--aged 1000000000 --memory-mib 2730 --batches 6000`, on 8 cores with 7.3 GiB for memory and page cache together.
`fio` gave 130,000 reads a second before it and 133,000 after.

| Insertions so far, millions | 4 | 8 | 12 | 16 | 20 | 24 |
|---|---|---|---|---|---|---|
| A second | 45,600 | 46,800 | 45,700 | 49,600 | 46,100 | 45,300 |
| KB read for each | 10.1 | 11.7 | 12.0 | 12.1 | 12.2 | 12.3 |
| Resident, MiB | 1,478 | 1,927 | 2,260 | 2,472 | 2,636 | 2,778 |

The first stretch includes a pause of 12 s in which the memory was limited. By calculation the sweep and the check of the
key file read 1.7 KB of the 12.3, which leaves 2.6 random pages, or 117,000 a second: **89% of the disk, and short of
60,000.** At a fifth of the scale, a node whose disk gave 186,000 took 58,000 to 61,000. The restart took 3.3 s. The run was a
little shorter than one lap of 30 million, so the last row had nearly but not quite levelled off.

## At 200 million

Whole batches of 2,000 swaps on 4 threads (`examples/batches.rs`), alternating with `7a88074`. Both gave the same witnesses.

| | Before | After |
|---|---|---|
| Building a batch, ms | 32.7, 31.2, 26.0 | 37.6, 25.7, 30.1 |
| CPU-ms | 103, 97, 80 | 110, 84, 98 |
| Restart, s, on another node | 9.8, 9.4, 12.3 | 1.4, 1.4 |
| First start, s | 16.9, 11.8, 11.9 | 25.6, 25.8 |
| Resident, GiB | 8.7 | 4.4, and 14 in the page cache |
| Disk, GB | 5.6 | 17 |

Those runs of 40 batches end before the sweep has anything to write. In longer runs of the set alone, an insertion cost 13.5
to 16.6 CPU-µs with the sweep, against 13.3 to 13.8 before, and each wrote 730 bytes where it wrote 28. So the price is three
times the disk, a first start twice as long, and up to a fifth more CPU in the set.

## What did not help

These ran at 200 million in 1.9 GiB, on the node with 186,000 reads a second.

**Reading the next batch ahead** (also in `9bf473b`). The keys are known early, and the disk seemed idle while a batch was
hashed and written, so we expected a fifth more. It was slower: 27,100 insertions a second with one reading thread, 41,500
and 44,000 with two, and 47,300 and 50,900 with four, against 57,800 without. Starting a read costs a thread
about 18 µs, judging by the first figure, so a few threads cannot keep ahead, and the pages read for each insertion rose by a sixth.

**More threads, or shorter queues.** One short run each, the last before the sweep had fully begun:

| Threads × pages read together | 4 × 8 | 4 × 16 | **4 × 32** | 6 × 32 | 8 × 8 | 8 × 16 | 8 × 32 |
|---|---|---|---|---|---|---|---|
| Insertions a second | 47,900 | 52,300 | 61,300 | 59,900 | 51,500 | 54,700 | 58,700 |
| Looking up 50, p99, ms | 2.8 | 3.0 | 3.2 | 4.3 | 3.4 | 4.2 | 5.3 |

**`io_uring`** was not built. With `fio` it gave 145,000 reads a second through the page cache and 162,000 past it, and the
set already makes about 160,000 there. It would save CPU, but it needs unsafe code, and containers often forbid it.

## Mistakes

- The first scan of a chunk's waiting changes branched on each, and was the largest item in the profile. It now tests 32 at
  a time.
- A model at a tenth of the scale misled us at first, because fixed overheads do not shrink with it.

## An hour's soak

A short run of the earlier design had shown 70 to 115 bytes of a sequencer's memory for each nullifier, against 45
documented. We ran a local cluster for an hour under `scripts/growth`, from 10 million nullifiers:

```sh
veil cluster up --dir soak --aged 10000000 --proof-cost 0s --provers 2 --prover-slots 6 --exchanges 0 --operator-funds 10000000000000
veil load --cluster soak --out run --rate 1500 --traders 50000 --seconds 3780 &
scripts/growth soak 60
```

**The machine was badly overloaded** (load 110 to 440 on 32 cores). The provers fell behind, so 70% of the trades were refused
and about 450 a second were taken. Between minutes 10 and 60 the set grew by 2.59 million, for 1.29 million trades.

| Disk | Growth, MB | Cause |
|---|---|---|
| Sequencer: keys and leaves | 72.2, 82.6 | 28 and 32 bytes a nullifier |
| Index | 102.8 | 23.3 of entries. The rest is the older runs that the last checkpoint holds, and had levelled off by minute 30 |
| Log of changes | 117.5 | It fills for one lap and two checkpoints. It was 204 MB at minute 54 and 186 at minute 60 |
| Roots and checksums | 0.8 | |
| Raft's log, snapshot and witnesses | -176.4 | They follow the backlog |
| All of the sequencer | 199.4 | |
| Ledger: archive | 439.5 | 340 bytes a trade |
| Raft's log and snapshot | 449 | The log is first cut after the second snapshot, which had not come yet |

We had not expected the index file to double. In a small set every run is rewritten between two checkpoints.

| Memory, MB, at minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| A follower with `MIMALLOC_PURGE_DELAY=100` | 656 | 723 | 873 | 847 | 839 | 875 |
| A follower with the default, an hour | 1,309 | 1,418 | 1,514 | 1,523 | 1,523 | 1,465 |
| The leader | 2,276 | 2,782 | 2,872 | 2,905 | 2,923 | 2,700 |
| A ledger replica | 685 | 696 | 689 | 704 | 806 | 761 |

From minute 10 the first row grew by 85 bytes a nullifier, like the short run. From minute 30 it grew by 2 MB for 1.3 million
nullifiers, where the set accounts for 19 MB and the samples wander by 40. So a short run measures buffers that are still filling,
and with the default allocator setting it measures their high-water mark.

The disk is accounted for in full, and the memory is not. Of the first row's 220 MB, the index and the tree are 25 by
calculation, and the waiting changes 50 to 95. We did not trace the rest, nor why the leader holds 1.2 GB more than a follower. A
run at full rate on an idle machine is needed to measure a slope as small as 15 bytes.

One ledger replica moved 268 MB to a second directory meanwhile. At the end, a killed follower loaded its state from the
checkpoint in 3.2 s, and was ready after 21 s, once it had applied the log since its snapshot. A follower on an empty disk was ready
after 63 s, under load. Both were at a load average of over 400.

## The figures of 0.3.0, and their commands

With more nullifiers than memory, the disk sets the pace. At a billion in 7.3 GiB, release 0.3.0 made 45,000 to 50,000 insertions a
second into the tree, with about 2.6 random reads each, and restarted in 3.3 s. That was 90% of what the disk gave. Deriving the tree of 200 million anew took 26 s.

Pin each to 8 cores with `taskset`.

```sh
cargo run --release -p veil-store --example nullifiers -- --aged 200000000 --batches 4000 DIR
cargo run --release -p veil-store --example nullifiers -- --aged 1000000000 --memory-mib 2730 --batches 6000 DIR
```

To limit the memory, use `systemd-run --scope -p MemoryMax=8G`. The disk's figure is from
`fio --rw=randread --bs=4k --direct=1 --ioengine=libaio --iodepth=64 --numjobs=4` on a file of 6 GiB.
