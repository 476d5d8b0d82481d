# A gateway that had seen lost final blocks let trading go on

A model reasoned it, and another showed it on real processes.

**Cause.** Only sequencers and builders remembered the latest final block. If they all went back with the ledger, the gateways and exchanges could be the only nodes that had seen what was lost, and they did not compare.

**Fix.** Both now run the builder's `FinalBlockWatch`. While the ledger lacks its block, a gateway takes no action and answers no question about notes, though it still passes cancels on. An exchange's member withdraws its claim to lead.
The status and `veil cluster rebuild` name them. A gateway keeps the block in its `data`, so the operator gives it up in the same way as on a builder, and `veil cluster restore` does that by itself.

It cannot shut a sound cluster. Only an answer counts as a loss, and silence does not. A ledger replica says that it lacks a block only after a read barrier, so one that lags never says so. The objection ends when the block is back.

A member begins to compare only once the sequencers' leader has signed a block for it. A ledger that starts on a backup makes final blocks of its own at once, to raise its floor.
A member that started then used to remember one of those, and so refused the right data when it came back, until the member was restarted.

A new gateway or builder still has that fault, and keeps the block on its disk. Having it wait for a new final batch was tried and taken back, as a builder then missed the loss of a block with no batch.
A gateway that waited for one signed block failed too, probably because that block was from before the ledger went back. [A patch](../new-gateway-waits.patch) that waits for two has not been run. The sequencers sign no block for a builder.

**Test.** `tests/repro/gateway_misses_lost_blocks.py`, `ledger_backup_ends_orders.py` and `new_node_meets_wrong_ledger.py`.

**Cost.** A gateway writes one small file for each block, and no answer waits for that.

| Not chosen | Why |
|---|---|
| A gateway tells the sequencers, as a builder does | The ledger's blocks are not signed, so the claim cannot be checked. One stolen gateway could then stop all trading, and today it can stop only its own |
| A gateway remembers the block only in memory | The steps of a restore begin by stopping every node, so it would forget just when it matters |
| An exchange keeps a file too | It promises to write nothing to its disk, and tests hold it to that |
| A gateway serves only once the ledger has confirmed its block | One that cannot reach the ledger works today, and would be shut |

**What remains.** A gateway can [now prove the loss](one_gateway_proves_lost_blocks.md) to the sequencers. So can [an exchange](exchange_proves_lost_blocks.md), until it restarts. The status warns of the loss while any node objects.
If no running node has seen the blocks, [nothing can notice](../limits-going-back.md#a-ledger-that-loses-final-blocks).
