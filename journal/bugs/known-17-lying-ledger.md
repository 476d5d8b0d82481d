# A lying ledger replica can show a wallet a false balance

**Found by.** A model, by reading. It follows from the design.

**Why no fix is complete.** The ledger stands for a public chain, and is what every other claim is checked against. It has three replicas by default, and agreement in spite of one liar needs four.
A lying leader can tell each honest follower a different history, so a wallet that asked all three could still find two that agree on one that does not last.

**What was weighed.**

| Option | Why not |
|---|---|
| Ask a majority for each answer | It stops one lying follower, and not a leader. It also shows a wallet's accounts to more replicas, and [two that compare requests](known-36-edges-and-crowds.md) learn its batches |
| Check answers against a header | Headers have no root over the accounts, and blocks carry no signatures |
| Replay the chain in each wallet | That is `veil audit`, which takes minutes on a long chain. It shows that a history is valid, but not that it is the only one |

**What holds.** A lie shows funds that are not there, but spends none, as no replica has a key. A wallet that sees final blocks change fails and says so. Anyone can ask a second replica with `--ledger`, or audit one.

**Tests.** None shows the lie, as that needs a replica that was changed.
