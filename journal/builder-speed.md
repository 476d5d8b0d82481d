# 20 ms a batch

## The problem

A builder should make 100,000 trades a second on 8 cores, which is 20 ms for a batch of 2,000 swaps, at 200 million nullifiers. Release 0.3.0 took 27 ms on four
threads, before executing actions or encoding the witness.

## The roofline

The worst batch has 4,000 inputs spread over the whole note tree. One core makes 16.5 million hashes a second.

| Work | Amount | CPU-ms |
|---|---|---|
| Opening 4,000 nullifier leaves, and checking their pages | 120,000 hashes | 7 |
| The new nullifier root | 80,000 hashes | 5 |
| Opening 4,000 notes, and appending 4,000 | 128,000 hashes | 8 |
| Reads from the page cache | 16,000 calls at about 1 µs | 16 |
| Siblings from memory, and index probes | 100,000 cache misses | 10 |
| Executing and encoding | Measured | 15 |

That is 61 CPU-ms, or under 8 ms on 8 cores. A profile at 50 million showed 104 before executing: 25 hashing, about 30 in the kernel's read path, 15 in threads that
spun or woke, 5 zeroing pages, and the rest spread thin.

## Where the wall time went

With timers, on an idle machine, in ms from the start of a batch:

| Statement | Index probed | Leaves opened | Changes listed | Pages rehashed | Upper levels | End |
|---|---|---|---|---|---|---|
| 1.6 | 8.1 | 14.4 | 15.5 | 18.8 | 22.9 | 23.5 |

The probes seemed slow only because the note tree was opened beside them. The last 9 ms used few cores, and 4 of them were the upper levels, where the threads met
after each of 20 levels.

## What changed

1. The note tree is opened during that tail, and not at the start. A wrong position is then found after the nullifiers have changed. That costs nothing, as a builder reopens its trees after any error.
2. Threads rehash whole subtrees of the upper levels, and meet once.
3. A page of leaves is read only from the wanted group on.
4. A `tmpfs` refuses `RWF_NOWAIT`, so each read there took three calls. It now takes one.
5. The next batch is executed, and the last witness encoded, meanwhile. Actions are executed 64 at a time, since a thread that waits in the trees may pick one such task up.

We meant to measure the first four against the version before, in one sitting, but that run timed out, and the shared machine's wall times were useless. So they are measured only together,
and the two rows below differ in their live notes too. Each figure is one run, in ms a batch.

| Version | Cores | Trees and encoding | With execution | CPU-ms with execution |
|---|---|---|---|---|
| Before 1 to 4, 574,000 live notes | 8 | 24.5, 26.6, 23.9 | 28.1, 25.1, 24.1 | 141 to 161 |
| After, 200,000 live notes | 8 | 19.5, 23.0, 20.7 | 19.1, 21.3, 18.7 | 118 to 131 |
| 0.3.0, alternately with the row above; trees only | 8 threads on 32 | 31.1, 21.9, 20.7 | | |

The batches with execution came second, when half of their inputs were recent notes, which is why they were no slower. Against 0.3.0 on 8 threads, the trees' own time is
within the noise. What was gained is that encoding (5.3 ms there) and executing now fit in the same time on the same cores, with a note tree that can be recovered.

The target is met with no margin, and without the log of changes, the network or checking proofs. Real traffic is easier, as most inputs are recent.

## Not done

- Keeping level 4 of the note tree in memory would save 4,000 reads and 60,000 hashes, about 10 CPU-ms. It would take 4 bytes a note, or 3.4 GB for each day at 5,000 trades a second.
- Mapping the files would save most of the kernel's 30 CPU-ms. It needs unsafe code, and turns a failing disk into a signal.
- Witnesses are still 5.6 MB. By estimate 3 MB of that is paths, which only a smaller tree would shrink.
