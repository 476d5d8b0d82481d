# A restore without the receipt key stays shut after that key is replaced

A model found it on real processes, in changes after 0.5.0.

**How it showed.** After `restore --without-keys` and `rotate-key receipt`, trades were still refused two minutes later, as the sequencers waited for their fence.

**Cause, traced by reading.** The restored sequencers seal the fence's empty batch at once (`renew` in `sequencer/src/core/chores.rs`). Only the receipt key of its height can endorse it (rule P8), and that is the lost one. Every later batch waits behind it.

**Fix.** A leader that lacks the receipt key of its log's height takes no action, logs no deposit and seals no batch that has no action. It goes on logging the ledger's blocks, so it seals the fence once the new key is in force.

**Cost.** None while the key is at hand. A leader that lacks one already gave way to a replica that has it.

**What remained.** Nothing could settle a batch that the backup had yet to settle under the lost key. Under [the seventh rules](../nonce-floor.md#a-later-receipt-key-endorses), a later key endorses it.

**Tests.** `tests/repro/lost_receipt_key_stops_restore.py`, and `a_fence_is_sealed_only_at_a_height_whose_receipt_key_is_at_hand`.
