# Proofs with 100 proven bits

**Problem.** Proofs had 60 proven bits, and 100 only under a conjecture about codes. A review put the conjectured figure nearer 95: `p3-security` allows for the
2025 results against the capacity conjectures with the 123-bit challenge field, but a forger can commit to words over the 31-bit base field. Half of a batch's 30 CPU-seconds
was still top-up. The aim was 100 proven bits beside the [signature tables](signature-circuit.md), within 190 bytes an action, 3 GiB, and 30 real CPU-seconds with every core proving and only AVX2.

All figures are for batches of 2,000 swaps, on invented trees of depth 28, which give the table heights of 200 million nullifiers.

## The level

The review measured these on the old circuit, on a busy Zen 5 machine.

| Parameters | Proven bits | Batches a group | Proof bytes a trade | CPU-s |
|---|---|---|---|---|
| Those of 0.3.0 | 60.0 | 10 | 11.1 | 11.1, 14.4 |
| 100 by the stricter conjecture | 63.0 | 9 | 11.8 | 11.7, 13.0 |
| **Johnson bound** | 100.3 | 6 | 20.3 | 12.7, 14.5 |
| Unique decoding only | 100.5 | 4 | 38 | 14.9, 17.9 |

We took the third. The public STARK must then go from blow-up 2 to 4: at 2 it would need about 186 queries, and by calculation only three batches would share a group.

The figure rests on the bound that `p3-security` takes from Dao, Kominers and Thaler (ePrint 2026/2056), which we have not read. A review by a language model estimated about 96 bits under
the bound of 2025, from its memory of that one.

The library's lookup term counts one trace, though within the Johnson bound a prover can choose among a list. We take 6 more bits off for that, and grind for them.

## Bytes against time

With 88 queries a batch took 44,181 rows, 1% too many for six to share a group. We could have bought the sixth with grinding, for about 183 bytes a trade. Time was
the tighter limit, so we kept five, and spent the spare rows and bytes on it. These ran side by side on a busy Zen 5 machine, twice each.

| Change | CPU-s | Rows | Bytes a trade |
|---|---|---|---|
| One hash table of 2^18 rows in the public STARK | 16.2, 17.5 | 46,153 | 185.6 |
| **Tables of 2^17 and 2^16** | 14.3 to 15.7 | 47,916 | 187.2 |
| That, and folding by 16 | 15.0, 15.1 | 46,904 | No less |
| **A final polynomial of 512 in a full group, so that its last round is whole** | | | 186.7 |
| A final polynomial of 1,024, with folding by 16 | | | 187.2 |

Four more queries stand in for two bits of grinding, which by the profile saves about 0.2 CPU-s with AVX2. They cost only rows that the group had spare.

## The roofline

A batch now takes 73 million Poseidon2 permutations, against 56 million: 41 million for the legs, and 32 for the public STARK. At the library's 118 ns with AVX2 that is 8.6 s. On an idle 32-core
Zen 3 machine, which has only AVX2, the second proof of each process took:

| | Second rules | Third rules |
|---|---|---|
| Alone | 12.9 | 16.7, 16.8 |
| Its share of a full group, alone | 0.5 | 1.0 |
| 32 at once: the median | 14.6, 16.3 | 22.5, 24.9 |
| 32 at once: the slowest | 22.1, 22.6 | 27.2, 27.8 |
| The slowest share of a full group, 32 at once | 0.8 | 1.9, 2.2 |

So the slowest core takes 29.4 to 29.7 s, which fits with almost nothing to spare. A process's first proof touches its memory for the first time. The slowest of those took 29.2 s, and 38.9 on a machine
whose memory had never been used.

On the real trees, `veil bench proof --aged 200000000 --batches 5` gave 14.0 CPU-s a batch on a busy Zen 5 machine, 30.05 with the top-up, 2.45 GB and 187 bytes a trade. The largest batch, on trees of depth 40, took
2.8 GiB, and 36 to 39 CPU-s there with a group of its own and a first touch of its memory.

Half of the time is the permutation. What is left is flat: with AVX-512, our Fourier transform is 13%, the library's row-by-row products when it opens are 8%, and copies are 4%. The large saving that remains is
that Plonky3 hides a trace by doubling its height, where a few hundred random rows would do. That would halve the legs' 9 s. It changes the argument for zero knowledge, so we did not try it.

## What could be deleted

Two processes of each ran side by side on that machine.

| | A batch | A full group | Verdict |
|---|---|---|---|
| As it was | 17.0, 17.3 | 5.3, 5.4 | |
| BLAKE3 from Plonky3 0.8, without five release candidates | No change in the code that runs | 5.6, 5.7 | Deleted, for 0.05 CPU-s a batch |
| `Radix2DFTSmallBatch` for our transform | 17.4, 17.5 | 6.0, 6.3 | Ours stays. Four runs of it took 16.4 to 17.3, so it saves about 4% with the group, and the slowest core has 1% |
| `Radix2DitParallel` | 19.9, 20.0 | 8.5, 8.8 | |

## Verifying

The aim was 100,000 trades a second on 8 cores, for the ledger and for the auditor. That is 160 CPU-ms a batch. The Ed25519 checks left the ledger, and twice the rows came in.

The first measurement said 65,700 and 21,800. We guessed that the auditor's nullifier set was to blame, and most of it was the measuring example: it timed the deletion of 13 GB of
scratch files, and a first touch of all its memory, over only two blocks. One real cost was laying out the group's 39 public columns a cell at a time, at 9 ms a batch. They are written by tiles now.

On a real cluster at 30,000 trades a second, builders spent 3.2 cores on checking whole proofs. That check did all of an aggregator's reading: it recorded every hash, checked the head
and answered its queries. It now runs only Plonky3's verifier, since rule G4 says that the rest then passes. What Plonky3 makes of a table's constraints is also worked out once for each kind of table.
Together they took one check from 107 CPU-ms to 56, in one run side by side. Checking a group did not change measurably, at 46 ms a batch.

These are for 150 batches from 200 million nullifiers, in blocks of 15, on 8 cores of the Zen 3 machine.

| | Trades a second | CPU-ms a batch |
|---|---|---|
| The ledger's rules, twelve runs | 78,000 to 114,000 | 53 to 68 |
| The audit, two runs | 93,100, 93,400 | 121, 122 |
| The audit, inserting each block's nullifiers at once | 70,300, 75,500 | 123, 127 |
| With freed memory kept | No faster | |

We expected one insertion for a block to win, since it shares the upper levels. It was slower for the same CPU time, so less of it runs in parallel, and it would have checked fewer roots. Not taken.

The ledger used only three of its cores here, because a block had three groups and each group's STARK is checked by one thread. A block at 50,000 trades a second has sixty. The audit spent one block in
eleven filling its pipeline. By their CPU time alone, 8 cores could do 270,000 and 130,000. We have not measured larger blocks, so **the aim is not shown to be met.**
