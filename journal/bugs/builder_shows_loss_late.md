# A builder that showed a lost batch late neither ended the orders nor kept the refusals

A model found it by reading, and a test of the core showed it.

**How it showed.** Sequencers went back unnoticed and gave receipts. Then [a builder that the backup did not know](cut_off_builder_overtakes.md#a-builder-that-the-backup-does-not-know) returned with a lost batch.
Trading paused and went on, although the builder had shown that cancels and refusals might be lost. If the restore had taken under a block, the sequencers also stopped sealing, so the lost batch could break the later receipts.

**Cause.** A loss was noticed only until the log had its first new block. And only a lower height marked the builder's batches as the older ones.

**Fix.** At the same height, receipts that the log has given since its start count as the later ones. A leader that sees such a builder ends every order and settles a fence, even if the builder then drops its batches.
At the same height it waits until its own batch of that number differs, as the builder may only be ahead of it through a quicker replica.

**Cost.** Trading stays shut for the fence, which takes a few blocks longer. Below format level 2, a stolen builder that lies about its batches can also end every order.

**What remains.** The lost batch's own receipts break, as two receipts for one place cannot both settle. A builder that drops its batches first [proves the loss only from format level 2](dropped_batch_proves_loss.md).

**Tests.** `a_cut_off_builder_that_is_newer_than_a_backup_breaks_no_later_receipt` and `a_builder_that_may_only_be_ahead_of_a_slow_leader_proves_no_loss`.
