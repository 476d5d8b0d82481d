# Leads on builders, provers, gateways and leadership

Each was read in the code or seen once, by a model, at commit beddc04 or since.

| Lead | What we did | Result |
|---|---|---|
| A slow link from the poster to the ledger is not measured | Reproduced | [Fixed](../bugs/slow_link_to_ledger.md) |
| A restart lifts a prover's bar, and a barred prover's proofs are still checked | Read, and tested | [Both fixed](../bugs/wrong_proof_under_new_name.md) |
| Sequencers on a recent backup do not compare their batches with a builder's | Reproduced | [Fixed](../bugs/backup_behind_builder.md) |
| Prepaid lateness stays as credit | Read, and tested | [Fixed](../bugs/prepaid_lateness.md) |
| `veil receipt` gives a broken receipt another batch's block | Reproduced | [Fixed](../bugs/receipt_block_drifts.md) |
| A prover with over 16,384 proofs has every check-in refused | Read, and tested | [Fixed](../bugs/prover_with_too_many_proofs.md) |
| A change of fee under a real flood, and any run above 200 trades a second | `fee_change.py` changes the fee under load. One gateway was [flooded](../bugs/flood_refuses_other_clients.md) with 95,000 invalid actions a second | The two were not run together, and no run had valid trades at such a rate |
| `inbox_waiting` counts refunded entries after a freeze | Read | The command was already right. The metric was not, and now is. It has no test |
| `/ready` stays 200 on a follower that has fallen far behind | Read | Already fixed: it is unready at 10 s |
| With no quorum of sequencers, builders post nothing | `settles_without_leader.py` | Already fixed |
| A builder inside a sequencer reads only that one's files | Read | True, but nothing stops. It gives way once it is 2 s behind, another posts the batch, and it starts again when that is final |
| A gateway's look-ups stick to a hung follower | Read | Already fixed: they ask another after 300 ms. Queries for proofs still take 5 s to leave one |
| No metric shows whether parcels are broadcast | Read | True. The broadcast is only a short cut, so we added none |
| A sequencer's `/ready` and status leave out its builder | Reproduced | [Fixed](../bugs/status_omits_inside_builder.md) |
| With a following ledger's disk hung, the status shows no height | Hung ledger-0's disk, and asked ten times | Not there any more: each answer had the height |
| With a ledger follower's port closed, trading paused for 6.8 s | Traced | [Fixed](../bugs/known-43-paused-ledger-leader.md) |
| A sequencer's port stops answering when its builder's disk hangs | Hung only that disk on the leader, for 50 s | Not there. All 161 trades got receipts, and the node said that its builder's disk did not answer |
| A daemon blocks on an unread standard error | Read | [Fixed](../bugs/frozen_disk_keeps_leader.md) for every command |
| Receipts go on while the only builder's disk hangs, or a leader's `data_dir` does | Reproduced | [Fixed](../bugs/hung_disk_gets_receipts.md) |
| A poster with no room stays, and a paused prover is `up` | Reproduced, the first in a unit test | [Fixed](../bugs/hung_disk_gets_receipts.md) |
| A leader that loses 45% of its packets to the gateways stays | Reproduced | [Fixed](../bugs/leader_loses_packets_to_gateways.md) |
| A prover that has delivered once can claim any number of slots | Simulated | [Fixed](../bugs/stolen_prover_holds_jobs.md) |
| The fault harness's mock prover shares an honest prover's certificate | Read | It now has its own, and a new one after each wrong proof |

## Read at 4594b78, and not tried

A model read these in the code. Each needs a stolen key.

- Sequencers sign whatever nullifier root a builder returns, so a stolen builder might show spent funds as unspent until the wallet checks them against the ledger.
- A gateway's certificate can ask whether any posted commitment is live, which links spends that went through other gateways.
- One stolen replica can redirect other nodes through `Directory.Watch` until they restart.
