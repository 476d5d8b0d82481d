# The note tree

## The problem

A batch needs paths for up to 4,000 inputs under its parent's root. The whole tree is 64 bytes a leaf, 12.8 GB at
200 million, and grows by 864 million leaves a day at peak. Nearly all of them are spent: the reference traffic has
about 574,000 live notes. Unlike nullifiers, leaves cannot be recomputed from a file that the replica keeps anyway, so
whatever we hold must also go in every snapshot, encrypted, because it shows which notes were spent.

## What we keep

The frontier, the live notes by position, and exactly those full subtrees whose sibling holds a live note. Subtrees
that are still filling come from the frontier when a path needs them. Spending a note removes its siblings from the
bottom up, until it reaches a subtree with another live note.

An earlier spike measured a linked trie of 72-byte nodes, at 0.80 to 1.68 GB for 4 million live notes, and did not
time its updates. We did not build it again. A flat map needs no links, keeps one digest of each pair instead of two,
and is its own snapshot format. "Exactly those" also gives a strong test: after every push and spend, the tree must
equal one built afresh from all the leaves.

## First, in a map

`crates/store/examples/notes.rs`: 200 million aged leaves, 574,000 live notes, and 2,000 batches of 4,000 legs drawn by about
Zipf(1.0). One run each, at the same time, on a 32-core machine shared with other work (load 25 to 45).

| Siblings in | Paths, pushes and pruning a batch | Slowest batch | Encode | Decode |
|---|---|---|---|---|
| `BTreeMap` | 37 ms | 183 ms | 0.86 s | 0.74 s |
| `HashMap` | 22 ms | 459 ms | 2 s | 2 s |

Both encode to 228 bytes a live note, 131 MB in all, and a batch's paths had 17,000 siblings on average.

We chose `BTreeMap`. The hash map is faster on average, but a replica has 400 ms for each batch at 5,000 trades/s,
so the average did not matter and the pauses did. We put its slowest batch down to the table doubling, and its slow
encoding to the sorting that a canonical encoding needs; we did not profile either.

## Then, in a trie after all

At 30,000 trades/s a batch has 67 ms, so the average matters too. The map's look-ups and removals led the builder's
profile, and the builder stood still for the whole of each snapshot's encoding.

The same nodes now sit in a binary trie whose forks are reference-counted and copied on write. A batch descends it
once for all its inputs, and a snapshot is a clone of the root. The stored form is still the two sorted lists.

The same benchmark with 1,000 batches, one run each at the same time on the shared machine:

| Siblings in | Paths, pushes and pruning a batch | Slowest batch | Encode | Decode | Builder waits for a snapshot |
|---|---|---|---|---|---|
| `BTreeMap` | 23 ms | 37 ms | 0.66 s | 0.63 s | The whole encoding |
| **Trie** | 11 ms | 26 ms | 0.44 s | 0.42 s | One clone of the root |

Part of the gain is from hashing new leaves in vector lanes. The encoding is not reliably quicker: with live notes
spread evenly, on an idle machine, three runs took 0.12, 0.17 and 0.75 s with the map and 0.27, 0.28 and 1 s with the trie.

A fork is 112 bytes, and there are three to four for each live note. With the map from commitment to position that is
about 500 bytes a live note (calculated, not measured).

## Who knows where a note is

The first plan had the sequencer pass each input's position to the batch builder. But a forced exit names only a
commitment, so the tree could not have pruned it, and a wrong position would have given a witness that cannot be
proven, which stops settlement for good. The tree now keeps the map from commitment to position itself, and the
builder refuses an input that it cannot find before it changes anything.

## Limits

- A snapshot still encodes and writes the whole tree, on its own thread. With ten times the traders that is an
  estimated 1.3 GB each time, and it would need to be incremental.
- A note whose balances are all zero stays live, because its owner may still trade into it.
