# How a wallet catches up without reading every trade

In 0.2.0 every wallet downloaded 100 bytes for each leg that anyone made. After 8.4 million trades, restoring a
trader who had made almost none took 1.8 GB and 28 s, a `balance` a million trades later 282 MB, and an `exit` 2.8 GB, because it
read the chain a second time for its paths. That is 94 GB for each day of peak, for each of 400,000 wallets.

The byte counts below are from one chain of reference traffic: 63,264 trades and 50,000 traders' deposits in 51 batches, of which a
whole scan is 26.0 MB. Deposits are about 12 MB of that, which is far more than their share on a long chain.
[Performance](../docs/performance.md#catching-up) has the current figures.

## From the ledger alone

The replica must not learn which actions are the owner's, and the aim was a tenth of the bytes.

| Option | Bytes a leg | That chain | What a replica learns |
|---|---|---|---|
| Whole batches | 100 | 26.0 MB | Nothing |
| No commitments | 68 | 21.7 MB | Nothing |
| That, and 5 bytes of each action's first key | 54.5 | 19.9 MB | Nothing |
| 5 bytes of both keys | 41 | 18.1 MB, **and a maker's balance was wrong** | Nothing |
| Filters, then the owner's batches in the open | 4, and 400 KB for each own batch | 1.9 MB for a trader in 2 batches, 6.2 MB for one in 11 | The batch of each own action |
| Filters, then six batches a window from two replicas | 8.7, by calculation, in a full window | 10.8 MB in one window of 51 | Whether the owner is busy |

The leaner scans and the open fetch are the example `recovery_bytes` in 2153f4d. The last row is what shipped.

I expected the leanest scan to work, as a wallet knows its own keys. It does not know the key of the empty note that a
split spends, which is random, and both the pad and the successor's origin come from that key. So one whole key an action has to stay.
The salt and the ciphertext are 36 bytes that look random, so no scan of one replica that hides everything can go
much lower than these. Halving the bytes was not worth a second format of every leg, and losing the check against the commitment.

Fetching in the open with decoys was rejected on paper. To stay under a tenth, at most 6% of the batches can be fetched, so the replica
rules out 94% of the chain, and two restores with fresh decoys give away the rest.

Private retrieval from one server was not built. The lattice schemes work through the whole range for each query, a chain of notes needs
one query after another, and we would have had to write or adopt young cryptography. With three replicas the oldest scheme of all is enough: XOR of a random
half. It assumes that two replicas do not compare requests. The record is a whole batch, and decoys are real
fetches, so that if they do, it falls back to the open fetch with decoys and no further.

The size of a window is a trade between three things.

| | Grows with |
|---|---|
| Download | Fetches a window, divided by the window's size |
| A replica's work, against serving a scan | Half the fetches a window, for each of two replicas. A cache means that each batch is decoded only once |
| The owners who count as busy | The window's size, divided by the fetches |

Six in 256 keeps the download under a tenth. At 5,000 trades a second a window is 100 s, so a person stays under it and a bot does not.
A busy owner pays the search and then the scan, about 109 bytes a leg on a long chain, and paid 38.0 MB on this short one.

Three leaks in the first draft were found by asking what a replica could see, and none by a test.

- An owner who overflowed a window read just that window whole, which named the 100 seconds. Now the same requests go on to the end of a span of 32 windows, and the whole span is read.
- The wallet saved its place after each own batch. An interrupted search would then have resumed just after one. A span is now applied at once.
- Only a real batch was scanned and matched, which takes some milliseconds before the next request. Decoys now get the same work. An own leg still costs 36 µs more.

## With the operator up

The operator knows every owner's notes already, so asking it costs no privacy. The question was how to check it without asking the
ledger about an own action.

| To show that an action is final | Why not, or why |
|---|---|
| Fetch its batch from the ledger | Names the batch, and costs 400 KB |
| A path from its successor to the note root in a header | Proves the note, but not a withdrawal's payee or the batch's number. The operator would need both edges of each batch's range in the note tree |
| A hash of every batch from the ledger | 16 bytes for 2,000 trades, which is 100 MB for a month of peak |
| **A tree over the batches, each a tree over its items** | Binds everything. The ledger gives one root, and the gateway asks it only for whole batches |

The ledger stores only each tree's frontier after each batch, about 1 KB. Any node can be had by growing the tree again through the one
batch that filled it. That also gives an exit its path in the note tree, and a challenge its evidence.

| To show that no spend is hidden | Why not, or why |
|---|---|
| An absence proof under the final nullifier root | A sequencer's tree is a minute ahead, and up to 6 million leaves have changed since |
| A new kind of node that keeps the final tree | Right at once, but one more copy of the whole set, and one more role to deploy and upgrade |
| Ask the ledger for all spent keys with some prefix | Shows the replica part of a key that it will see posted later |
| **An absence proof under the operator's own root, compared with the ledger's when that batch is final** | No new node. A lie lasts only as long as hiding an unsettled trade does |

The test with a lying gateway found a wrong answer. The gateway hid a final trade from the search and showed it in a look-up. The wallet
took that for a receipt that was false on arrival, wrote it into the history as broken, and later a second time as final.
Now such a look-up sends the wallet to the ledger, as only the ledger can say which of the two the operator lied about.

| On that chain | Received |
|---|---|
| `restore` through the operator, 2 events | 20 KB |
| The same, 13 events | 29 KB |
| `exit` from an up-to-date wallet | 25 KB |

These are sums of what the process's sockets received, TLS and the genesis included.

## Claims after a freeze

A claim needs a path in the nullifier tree, and 0.2.0 rebuilt the whole set for it, in up to a third of the machine's memory. None of these options was timed.

| Option | Why not, or why |
|---|---|
| Ask a sequencer | The operator is usually gone, and its tree may be ahead of the frozen one |
| One streaming pass with no set | Each leaf holds the next larger member, so all the keys have to be sorted on disk anyway |
| A gRPC service on the auditor | It would need a role, a certificate and limits of its own, for a proof that the wallet checks |
| **A page on the auditor's HTTP port** | That port already limits its clients. It answers only after a freeze, when the set no longer changes |
| **With no auditor, the store's set with a budget of 512 MiB** | No second implementation of the tree. It still takes a sequencer's disk, and its peak memory has not been measured |

## Fewer round trips, and a hung gateway

A note's successor follows from the salt of the leg that spent it, so a wallet learns its trades one round trip after another. The links of an order after the first have salts that follow from
the seed, so the wallet now asks for 32 of their notes at once. That does nothing for direct swaps, or for orders that fill once. Predictable salts would, but a salt that is used twice repeats a pad.
The cure for those is an operator that follows the chain itself, which is not built.

With the first of two gateways paused, a quiet wallet read 21 to 24 MB from the ledger in place of 21 KB, and said nothing. Its first question went out before the hedged status call had found a live gateway.
It now waits for that call, asks a second time after a silence, and says so when it does fall back.
