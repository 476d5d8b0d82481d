# Checking signatures inside the proof

**Problem.** A trade posted 316 bytes, which capped the ledger at 35,400 trades a second. Keys, nonces and order digests were 168 of them, and
were there only so that the ledger could check two Ed25519 signatures, for another 6,000 gas. Meanwhile over half of a batch's 30 CPU-seconds was
top-up. This entry is about the circuit. [Proven security](proven-security.md) is about its parameters and its speed.

## Options

A prototype against 0.3.0 measured the first two rows through the real group proof. The rest are calculated or estimated.

| Option | Bytes a trade | Cost, or why not |
|---|---|---|
| Ed25519 outside, with a shorter ciphertext and tags | 274 | Still 13,400 gas |
| Schnorr on a degree-7 curve inside, with tags | 146 | 2.5 more CPU-s. See below |
| **The same with whole commitments** | 175 | 5,810 gas against 5,350 with tags |
| Ed25519 inside | About 150 | SHA-512 and a foreign field: over 200 million cells, and 14 more CPU-s |
| Winternitz signatures with Poseidon2 | 146 | 13 more CPU-s, and a requote signs again on one note, which allows forgery |
| Batch verification with buckets | 146 | Saves under 1 CPU-s, and needs random weights and wide integers in the proof |
| The ladder in the hiding STARK | 146 | It needs no link, but takes 6 CPU-s in place of 2 |

These bytes are at the old security level. With 100 proven bits the result is 187.

## Tags are left out

A tag is four elements of a commitment's hash under a value that is fixed only once the batch is. Posting it in place of the commitment
saves 29 bytes a trade, which is 8% more of the gas. We left it out for two reasons. A second opening of a tag mints, so minting would rest on a
new argument about randomized hashing, at about 110 bits. And a receipt would no longer follow from posted data, which changes challenges,
look-ups and the store. After this change half of a trade's gas is the fixed price of its batch's proof, so little else is left to gain.

## What changed from the prototype

**The link left the batch.** Tags needed it to build the note tree, so the prototype posted it in the batch. Without them, only the two STARKs
read it. The prover now computes it and puts it in the head, and no sequencer, builder or wallet knows of it. It covers only order digests, so its
tree is half as large.

**The hash table gained no column.** The prototype gave it the hiding STARK's routing as a second set of columns and messages. The nullifier
circuit's own bus can open any tree, so the link, the key hashes and the challenges are three more trees on it. That saves 5 columns and 2 lookup
columns of the largest table, and lets old and new rules share it unchanged. The head fell from 20,681 bytes to 17,144, with the tags' columns gone too.

**A batch with no short leg has the old circuit exactly.** The version of the rules picks only the parameters. The posted legs pick the tables.

**The key is checked to be on the curve.** The prototype left that to admission, since a bad key harms only its own note. It is seven constraints and no column,
and makes the circuit equal to admission. Looking for a cheat to go with it found one: a key with `y = 0` is its own negative, so `R` does not depend
on the challenge, and anyone can sign for it.

**The terms have a table of their own,** so a small batch's signer table has 128 rows and not 4,096.

## A wrong turn: the link as a chain

We first meant to fold the digests into a chain, which has no shape to work out. That would have let an operator steal. On both buses a node is known
by its level and index, and an index doubles at each level. In a chain of 4,000, a digest near the top is thousands of levels above one near the bottom, so the
index of a node far below it wraps round the field, and can be made to equal any other. A trader chooses the successor's lock freely, and can make it
the root of a tall tree. Opening that tree far enough would put any digest in the place of a victim's order. In a balanced tree all leaves are on one
level, and nothing wraps. We saw this while writing the argument, before any code.

## Cheating provers for the ladder

A test for a wrong slope needs a signature that is consistent in all else, so its challenge must be the hash of where the bent ladder ends, which depends on the challenge.
The tests take the generator as the key. All answers for one nonce then share the top digits of `s`, and their last two rungs are equal whenever the
challenges end in the same 8 bits. So they bend those rungs once, and try salts until the challenge fits.

The cell search on the leg table at first passed over short legs without trying them, because its quick filter left the new columns zero and so rejected every
change. It was caught only because the test also fails when a cell that is listed as free is not found to be.
