# Group proofs

**Problem.** Release 0.2.0 posted 522 bytes an action, and 218 of them were proof. Bytes set the fee, and capped the ledger at
21,400 trades a second. Meanwhile 22 of a batch's 30 CPU-seconds were top-up. The aim was 325 bytes, with real proving at most
15 CPU-s alone and under 30 on a full machine, in 3 GiB, with AVX2 only too.

B/t is proof bytes a trade, for batches of 2,000 swaps at about 200 million nullifiers.

## Options measured before building

These come from a study with prototypes on our circuits, on one Zen 5 core of a busy machine, where times vary by a third. It
found that answers to queries were 92% of a proof. Figures marked E are its estimates.

| Option | B/t | Cost, or why not |
|---|---|---|
| 0.2.0: blow-up 4, 40 queries, 22 bits | 218 | 4.5 + 1.6 CPU-s, 1.9 GB |
| Folding by 16 | 218 | 5.3 + 2.0 CPU-s |
| 38 queries and 26 bits for the legs | 211 | 8 to 18 CPU-s for the legs |
| Nullifiers at blow-up 16 | 181 | 5.4 CPU-s and 2.6 GB for them |
| Both at blow-up 8, one nullifier hash table | 150 | 3.6 GB |
| Both at blow-up 16 | 128 | 7.0 GB |
| `p3-stir` for the nullifiers | 250 | 9.3 CPU-s for them, and it cannot hide. `p3-whir` does not plug into the batch STARK |
| One FRI over many batches' tables | 120 (E) | Each batch still opens its own rows |
| One nullifier proof for 4 or 16 batches | 154, 137 | 2.9 or 11 GB |
| Both STARKs stacked 8 high | 31 | 68 CPU-s and 14 GB on one machine |
| **Post heads, and prove the queries**: groups of 1, 7, 14, 29 | 46.8, 18.1, 14.8, 12.8 | 13.8 CPU-s a batch (11 to 21), and 18 to 27 with AVX2. Our own construction |
| Full recursion, with Plonky3's unpublished recursion library | 2.6 (E) | On Plonky3 0.6, where our proof has 93 bits. Every batch was a new circuit, and the result bound no public values |

Accumulation was not built, since its steps also open Merkle paths. Other proof systems would have meant new circuits. We built
the deferred queries, which keep the circuits, the native check of the legs and the lack of a verifying key.

## Smaller than the prototype

The prototype's heads had 21,650 bytes. Most were out-of-domain values, and many of those are never read by a constraint: the
masks, the lookup columns at the next row, and the four parts of each extension column where only their combination counts. FRI
still needs them all, and the transcript must bind them.

So the transcript takes a *seal* of all values, and the group's STARK opens it like any tree. The head holds only what the
constraints read, and one more linear equation for each value ties it to the seal. Committing a quotient's chunks as one matrix
also drops seven of their eight sets of masks and salt.

| | Head | Rows a batch | B/t for 1, 3, 7, 14 batches |
|---|---|---|---|
| Prototype | 21,650 | 18,000 | 46.8, 23.4, 18.1, 14.8 |
| Sealed, at 45d3017 | 13,322 | 18,070 | 35.6, 16.6, 11.2, 9.7 |

Part of that gain is the group's own blow-up, which is 16 up to 2^17 rows and 8 at 2^18.

What is left of a head is mostly the 677 trace columns. The 280 or so inner columns of the two Poseidon2 gadgets would go if the group's
STARK checked those constraints, which would save about 2 B/t by calculation. We did not build it. They are not linear, so the
argument would no longer be "paths and one sum", and the gain is under 1% of an action.

## The roofline

A full batch commits to 359 million cells after the blow-up, which is 1.4 GB. Counting its trees' leaves and nodes gives 40.9
million Poseidon2 permutations for the legs, and 15.2 million for the nullifiers.

On a busy Zen 5 machine, the library's vector permutation alone in a loop took 118 ns for each state with AVX2, and 56 ns with
AVX-512. A copy moved 14 to 17 GB/s each way.

| | AVX2 | AVX-512 |
|---|---|---|
| 56 million permutations at that rate | 6.6 s | 3.1 s |
| Permutations in the profile of a proof, side by side with that | 6.7 s | 3.3 s |
| An estimated ten passes over 1.4 GB, to extend, hash, constrain and open it | 1 s | 1 s |
| Fourier transforms in the profile | 1.8 s | 1.2 s |
| The whole proof | 12.6 to 13.5 s | 7.7 to 8.5 s |

Hashing runs at the library's speed, and outside the transforms no other function takes over 5%. So the only large saving was to hash less.

## Time against bytes

The first version took 12.4 to 13.6 CPU-s with AVX2 on an idle Zen 5 machine, and 18 the first time that the machine's memory was
touched. That left no room for a slower processor. Each row below is one run, with AVX2 and side by side on a busy machine. A group
holds 2^18 rows.

| Blow-up: legs, nullifiers | CPU-s | GB | Rows | Batches a group |
|---|---|---|---|---|
| 8, 8 | 26.8 | 4.2 | 12,861 | 20 |
| 4, 8 | 22.0 | 2.7 | 15,998 | 16 |
| 4, 4 (45d3017) | 17.7 | 2.0 | 18,070 | 14 |
| **4, 2** | 13.6 | 2.0 | 24,974 | 10 |
| 2, 2 | 11.6 | 1.9 | 35,407 | 7 |

With all eight cores of the idle machine proving, and warm, 4 and 4 took 12.6 to 14.5 CPU-s, and 4 and 2 took 10.6 to 11.3. We chose 4 and 2.
It costs 1.3 B/t in a full group, which is 0.4% of an action. On Zen 3 it then measured 13.5 to 14.3 with the group's share, so
by that ratio the first version would have missed 15 there. Splitting the nullifier hash table, as 0.2.0 did, would save fewer
hashes and add 3 KB to every head.

| Other change | Result |
|---|---|
| Folding by 16 | 18,150 rows instead of 18,070, and 36 bytes less of head. Not taken |
| A final polynomial of 32; of 8 with folding by 16 | 40 rows less and 512 bytes more; 320 rows more and 256 bytes less. Not taken |
| 20 bits of grinding and a query more, instead of 22 | About 0.5 CPU-s less with AVX2, for 436 rows. Taken |
| 82 queries at blow-up 2 | 99.7 bits, so it is 83 |
| The group's grinding: 18 or 19 bits, instead of 22 or 23 | About 3 KB more. A group of one took 0.5 to 2.0 CPU-s before, and 0.9 to 1.1 on Zen 3 after. Taken, because a group is timed to reach a block |
| A full group at blow-up 4 instead of 8 | 116 KB instead of 87, 2.4 to 2.9 CPU-s instead of 3.0 to 3.6, and 2.0 GB instead of 2.4. Not taken |

## Against 0.2.0

`veil bench proof --aged 200000000 --proof-cost 0s` on an idle 32-core Zen 3 machine, which has only AVX2. The two commits ran
alternately three times. "Alone" has two runs each time.

| | 0.2.0 | Groups: one batch | Ten batches |
|---|---|---|---|
| CPU-s a batch, alone | 7.3 to 10.4 | 13.5 to 14.3 | 13.8 to 14.4 |
| The slowest of 32 at once | 17.4 to 19.8 | 23.7 to 24.6 | |
| Posted bytes a trade | 523 to 525 | 341 to 342 | 316 |
| Verifying a batch | 81 to 86 ms | 106 to 128 ms | 90 to 93 ms |

So with no top-up, a core proves about 40% fewer trades than before. With the top-up nothing changes.

## What went wrong

- **Ten batches and their group peaked at 3.57 GB** in that run, though a batch alone takes 2.0 and a group alone 2.3. A prover keeps
  freed memory for its next proof, and the group's table of 1.5 GB did not fit mimalloc's arenas of 1 GiB, so it was mapped beside
  that memory. With arenas of 4 or 8 GiB the peak was 2.4 to 2.5 GB. Giving memory back after a second gave 2.3 to 2.9 GB and slower
  proofs. Only a benchmark that does both jobs in one process could show this.
- **One test of a cheating aggregator failed at random.** It made its honest proof anew for each step of a forgery, and a hiding proof
  has new positions every time. It now makes one.

## The rule that a priced order gives something

A sold-out sell order could be filled again for its fee. Rule L15 is one constraint of degree 4 and no new column. A receipt of 0.2.0
may be for just such a fill, and one receipt that cannot be proven stops settlement. So the circuit has the rule only for batches
under the second rules, and the transcript starts from that version. Admission applied the rule to every action at first, and
[the review](group-proofs-review.md) made it follow the version too.
