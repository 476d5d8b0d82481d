# Whose transaction it was

A wallet must know which transaction took a nonce before it says `done` or signs again. Two things stood in the way. Replicas forget outcomes, and two devices on one
phrase can sign the very same transaction.

| Way to tell two devices apart | Verdict |
|---|---|
| A random tag in the call | It changes the ledger's rules, so it would not help a chain until its operator upgrades them |
| A tag in a transaction of its own | The two are not included together or not at all |
| A signature with fresh randomness | Taken. Ed25519 allows it, the archive keeps signatures, and no rule, format or price changes |

Only the key's holder can make a second good signature, as ZIP 215 wants a reduced `s` and hashes `R` as it is sent. The randomness is hashed together with the key's secret
prefix, so a broken generator only makes signatures equal again. AWS-LC and `ed25519-zebra` cannot vary a signature, so `ed25519-dalek` makes these.

The pool and `GetProgress` still go by the id. So the wallet believes only `Trace`, which compares signatures. For a forgotten transaction it reads the ids of the blocks in
which the sender had a movement, from the block at which the wallet signed. Blocks from before movements were kept are all read. Each request reads at most 256 blocks or 4 MiB.

Under a request id, a hash of the id takes the place of the randomness, so that [a copied folder](bugs/known-8-copied-folder.md) recognizes a transfer that it never saw.
