# Verifying 100,000 trades a second

## The problem

On 8 cores, from 200 million nullifiers, the audit checked 67,000 to 93,000 trades a second and kept only six cores busy. The ledger's rules checked 78,000 to 114,000.

## The roofline

100,000 trades a second is 50 full batches, so 8 cores allow 160 CPU-ms for each. A profile gave these shares.

| Work | CPU-ms a batch | Most of it |
|---|---|---|
| Heads and the group's STARK | 45 | The public columns at the challenge point |
| Decoding and the rules, on one thread | 4.5 | Hashes, and all of it was done twice |
| The auditor's nullifier tree | 60 | Poseidon2, and copying pages out of the kernel's cache |

So the work fitted, and the cores were idle. A replay waited for each block's proofs before it began the next block, and a group's STARK is checked on one
thread. Three groups in a block therefore kept about three cores busy.

## Options

| Option | Why not, or why |
|---|---|
| Let the replica's look-ahead run across blocks | It does not know of deposits or decrees in blocks that have not been replayed, so a real chain would stop it |
| Insert a whole block's nullifiers at once | By calculation it saves 8% of the tree's hashes, and it would leave most batches' roots unchecked |
| Split the check of a group's STARK | It is inside Plonky3's verifier |
| **Replay as if each proof were good, and await the verdicts in the next stage** | Chosen. It also decodes each batch once. The first bad verdict is blamed before any later fault, so the errors are the same |

The replay runs at most 48 MiB or 64 blocks ahead. A replica makes its blocks as before, since it already checks proofs while their pieces wait in the pool.

## Measured

**The aim is missed.** These are three alternate runs of each build, on 8 cores of an idle Zen 3, with 60 full batches at three groups a block.

| | Before | After |
|---|---|---|
| Audit, trades a second | 57,520, 62,031, 73,490 | 59,190, 83,832, 79,688 |
| Its CPU-ms a batch | 153, 141, 144 | 153, 139, 115 |
| Ledger's rules, trades a second | 86,916, 76,649, 74,683 | 88,919, 94,911, 98,900 |
| Their CPU-ms a batch | 67, 63, 58 | 57, 53, 53 |

An earlier chain of 150 batches gave the old build 93,000 and up to 114,000, so a run of under two seconds understates both. We had no time to prove a longer one.

A profile of the new build shows what is left. The whole short chain fits in the window, and the two stages hardly overlap. The first verdict comes
last, probably because a thread that waits for its group's heads takes up a later group meanwhile. The nullifiers are then inserted with nothing beside them. Next, try
checking each group on one thread in order, or inserting nullifiers before their verdict, and time a chain of several hundred batches with six groups a block.
