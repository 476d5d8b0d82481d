# A gateway that has seen lost final blocks lets trading go on

Open. A model reasoned it, and another showed it on real processes.

**Cause.** Only sequencers and builders remember the latest final block. If they all go back with the ledger, the gateways and exchanges may be the only nodes that have seen what was lost, and they do not compare.

| Considered | Why it was not built |
|---|---|
| A gateway tells the sequencers, as a builder does | The ledger's blocks are not signed, so the claim cannot be checked. One stolen gateway could then stop all trading, and today it can stop only its own |
| Each gateway and exchange runs a `FinalBlockWatch`, and refuses its own clients | This is the fix to build. Neither has a data directory, and emptying that is how an operator gives lost blocks up. So it needs a way to do that too, in `veil cluster restore` and `rebuild`, and the exchange needs a state in which it stops matching |

If no running node has seen the blocks, [nothing can notice](../limits-going-back.md#a-ledger-that-loses-final-blocks).
