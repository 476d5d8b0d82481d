# The batch builder

## The problem

At 10,000 actions/s with 200 million nullifiers, the builder's serial part took 0.8 of a core on the 8-core machines,
so it was the next limit on trades settled. It also ran at the same priority as receipts. The aim was 30,000 swaps/s
on at most 4 of those cores, which are about 1.5 times slower than the ones measured here.

## What changed

| Before | After |
|---|---|
| Ordered-map look-ups and removals in the note tree led the profile | [A trie](note-tree.md), descended once for a whole batch |
| Each touched block of 32 nullifier leaves was hashed twice, for the old paths and for the new root: 62 hashes | Once, and then only the changed path from the siblings already found: 36 |
| A block's nodes were moved into and out of the vector lanes at every level | One block to a lane, all the way up |
| New notes, twice, and the check of each low leaf were hashed one at a time | In vector lanes. The ledger and the auditor share that code |
| One step after another | The two trees and the signature sum side by side, and a second stage that writes the witness |
| The actions were copied twice, and the witness encoded into a growing buffer and copied to be sealed | One copy of the actions, and one buffer that is kept and sealed in place |
| A snapshot made the builder encode the note tree and sync the key file | The snapshot's thread encodes. Replication already synced the file, so that sync was redundant |

These landed together, so we have no figure for each.

## Measurements

`crates/store/examples/batches.rs`, pinned to 8 cores of an idle AMD EPYC virtual machine with AVX-512. 200 million
nullifiers, batches of 2,000 swaps, and 574,000 live notes spread evenly over the tree, which gives longer paths than
real traffic. Median and range of three runs of 30 batches, alternating with `3657b9b`.

| For each batch | Before | After |
|---|---|---|
| Building on 1 thread, ms | 134 (130–135) | 75 (73–75) |
| Building on 4 threads, ms | 95 (85–95) | 27 (27–29) |
| The same, CPU-ms | 157 (143–159) | 83 (83–91) |
| Encoding and sealing 6 MB, ms | 7.1 (7.0–7.7), in series | 5.4 (5.3–5.5), overlapped |
| Swaps/s that this allows | 20,000 | 74,000 |

The benchmark hashes every witness and the final note tree, and the hash was the same before and after. It leaves out
writing the file. On cores 1.5 times slower we estimate 49,000 swaps/s at most, and 2 cores busy at 30,000.

On the shared machine, what remains is about a quarter Poseidon2, and most of the rest is waiting for memory: the
index, the note trie, and two reads of the key file for each nullifier.

## Priority

The heavy work runs 10 steps of niceness below the node. That is about a tenth of a contested core, and still seven
times the share of a prover on the same machine. When receipts fill every core the builder falls behind, and admission
refuses trades before the queue is too long.

A thread that may be left waiting must not hold anything that receipts need:

- **The index's shards** had a read-write lock each. A shard is now replaced whole through `arc-swap`, and its latest
  16 entries are appended with atomics so that few insertions copy anything. Readers take no lock.
- **The book and the list of unsettled batches** are locked only by the second stage's own thread, which keeps the
  usual priority and hands the encoding and the writing to another.

We reasoned our way to this, and did not first measure the inversion with the locks in place. Two small cases remain.
The pager's count of free space is under a mutex, held for a few instructions, which the check for room takes, as does
a reader that drops the last reference to a replaced shard. And a file system may make a read of the key file wait
for the builder's one append in each batch.
