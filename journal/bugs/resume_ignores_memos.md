# A cancelled order traded after a restore that the memos could have shown

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** All sequencers went back to a backup from before a cancel, with no reboot. `orders resume` then let the order trade.

**Cause.** A memo that did not fit its disk kept only the place of the latest receipt, and a cancel has no receipt.

**Fix.** A memo also keeps the last entry that its member applied. If no member's log reaches that at a start, the sequencers treat it like any other loss that they notice: they end every order and make a fence.
The entry follows the rest of the memo, so 0.5.0 still reads that.

**What the first version broke.** Sequencers that ran on a backup by mistake noted what they applied there, so their latest data seemed old too (`behind_sequencers_end_orders`). They now note nothing until they have found their log to be whole.

**Tests.** The script, and a test in `crates/replication/tests/group/resuming.rs`.

**Cost.** An idle log grows too. So a restore of all sequencers without a reboot ends the orders and stops trades for a few blocks, even if it loses nothing of value.

At first only the leader's own memo counted. [A later fix](second_restart_forgets_restore.md) made any member's enough.
