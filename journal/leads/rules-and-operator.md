# Leads on the rules and the operator's tools

Models that read the code, or saw something once, left these suspicions. Another model followed each.

| Lead | What was done | Result |
|---|---|---|
| An endorsement names no parent root, so a batch that a rebuild gave up could be replayed | Read | A root [would not help](../bugs/leads-on-the-third-rules.md). A rebuild now settles [a fence](../bugs/cut_off_builder_overtakes.md) first |
| One pad could then encrypt two changes | Read | It takes an exchange that [sees both anyway](../bugs/leads-on-the-third-rules.md) |
| A rebuild puts the charter back, and a gateway may refuse under the old fee | Shown in unit tests | Real, and also on empty disks or a backup. [Fixed](../bugs/refused_under_old_charter.md) |
| After a fall of the fee, a withdrawal for an earlier fee is refused | Read | The refusal is true, and the manual describes it |
| `cluster rebuild` starts nodes without `--yes` | Read, and tested | [Fixed](../bugs/rebuild_starts_nodes.md) |
| An emptied or added exchange lacks a halt | Reproduced | [Fixed](../bugs/halt_lifted_by_new_log.md), also for [a member that missed it](../bugs/halt_lost_with_stale_member.md) |
| A fill that a rebuild gave up stays listed with no mark | Read | [Already fixed](../bugs/fill_lost_after_rebuild.md): a later entry voids it |
| A sequencer's status leaves out its builder | Read | [Already fixed](../bugs/status_omits_inside_builder.md) |
| A replica on an empty disk, with both others' former addresses, waits for them | Read | It knows no address that works, and nobody may call it before it has asked. It says whom it waits for, and the manual says to copy the files sooner |
| The maker stays on a removed exchange | Read | [Already fixed](../bugs/maker_outlives_exchange.md) |
| Calls between replicas name no group | Read | [Already fixed](../bugs/calls_name_no_group.md) |
| A moved replica revokes its old machine without having joined | Reproduced | [Fixed](../bugs/undone_move_revokes.md) |
| Provers never learn of revocations | Reproduced | [Fixed](../bugs/provers_miss_revocations.md) |
| `rotate-key` makes a missing key file anew, without the earlier keys | Read, and tested | [Fixed](../bugs/key_files_as_found.md) |
| A key file with a byte order mark, or in UTF-16, is called damaged | Tested | [Fixed](../bugs/key_files_as_found.md) |
| Replacing the governor before a moved replica starts voids its revocations | Reproduced | [Fixed](../bugs/governor_replaced_during_move.md) |
| A stock TLS client is locked out by a rotation | Read | [Already fixed](../bugs/stock_client_after_rotations.md) |
| Prepaid lateness stays as credit | Read | [Already fixed](../bugs/prepaid_lateness.md) |
| `cluster.toml` and `node.toml` are read as strict UTF-8 | Read | [Already fixed](../bugs/cluster_toml_utf16.md) |
| `ledger status` counts refunded entries after a freeze | Read | Already fixed: a frozen rollup shows no inbox |
| Rule K4 was never run under a real flood | Not run | The pool's tests fill it with signed calls. No flood of that size has met real processes |
| Groups of five, `trust_disk`, cold archives in backups and partitions during a move were not run | Another model ran them on real processes | They held |
| Host names were not run | Not run | Only their parsing has tests |

## Warnings in the manual

Each warning in the README, `security.md` and `governing.md` was read again. These described a loss or a leak under default settings, and were not among the README's limits or known issues. They are now.

| Warning | Why it stays |
|---|---|
| An order can be filled after its expiry or a free cancel | [The ledger cannot tell](../bugs/known-28-signed-terms.md) |
| Deposits, withdrawals and exits are public, and a quiet market shows a price | [It follows from a public ledger](../bugs/known-36-edges-and-crowds.md) |
| A quiet chain runs at a loss | [A batch has a fixed cost](../bugs/known-51-fee-below-cost.md) |
| A stolen builder can empty the operator's account, and so stall posting | Whoever posts must be able to spend that gas. `rotate-key operator` ends it |
| An exchange can spot the fills of a note's later quotes | All quotes on a note lead to the same keys, which is what [bounds an exit](../bugs/known-22-exit-after-quotes.md) |
