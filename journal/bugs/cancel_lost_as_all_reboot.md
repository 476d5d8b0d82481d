# A restore that lost only a cancel went unnoticed if every machine had rebooted

A model found it by reading, and another showed it on real processes.

**How it showed.** An order was cancelled, and the sequencers rebooted onto an earlier backup. The operator resumed the orders, and the cancelled one traded. A refusal could be undone in the same way.

**Cause.** Gateways witnessed only receipts, and a cancel or a refusal has none. Only the sequencers' own memos knew how far the log had been.

**Fix.** The leader [already signed each final block](one_gateway_proves_lost_blocks.md) for the gateways. It now does so only once its log has that height, and adds the height that the log had before.
A restored log jumps from the backup's height to the ledger's. So a signed height that it has jumped over, or that its leader lacks at the start, proves a loss.
The leader then ends every order and settles a fence, which also refuses resends on earlier notes. That holds however late the witness calls. [Exchanges are witnesses too](exchange_proves_lost_blocks.md).

It cannot shut a sound cluster. Only a leader signs, and only a height that is committed, so every later leader has applied it. A deposed leader can be mistaken, but can log nothing, and its belief ends with its epoch.

**Cost.** Four bytes in each signed block. Any restore of the whole group that loses a block or more now ends the orders, even if it lost no cancel.

| Not chosen | Why |
|---|---|
| A mark with each cancel and refusal | Gateways would see when others cancel, and would write a file for each |
| The log's index or the table's clock as the mark | A restored log uses both again, so it would have to store where each run ended |
| Treat every start of the whole group as a loss | A power cut would end every order, and refuse every action that was on its way |

**What remains.** A backup from within two blocks of the stop may have every height that a witness knows. Orders can be resumed, and refused actions taken, until a witness has called.
Below format level 2, a replica [knows only the jumps since the snapshot from which it started](restart_forgets_jumps.md).

**Tests.** `tests/repro/cancel_lost_as_all_reboot.py`, `a_height_that_a_lost_log_had_sets_off_a_fence_which_keeps_its_refusals` and `a_height_that_the_log_jumped_over_ends_every_row_once_however_late_it_is_shown`.

**Since eras.** [Only an owner resumes an order](../eras.md), and an action from before a break takes no effect, so neither waits for a witness.
