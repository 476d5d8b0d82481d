# A stranded builder posts a lost batch after all

A model found it on real processes, in 0.5.0.

**How it showed.** A sequencer went back unnoticed. After 24 s with no sequencer, a builder posted the lost batch, which broke a new receipt.

**Cause, traced by reading.** A builder goes on once the ledger has a piece under its batch's number, even if that piece is the rival batch's.

**Fix.** Restored sequencers notice a lost batch if the ledger has a piece of it when they start. So what matters is whether the piece was there *before* the sequencers that have the batch last answered.
A new builder posts a batch's data, which settles nothing. It posts the proof only once it has seen that piece on the ledger, and has then been appointed again. Once that has happened for a batch from after it joined, every backup that lacks it is exposed, and it posts freely.
No time limit is involved, so this also fixes [the quick restore](quick_restore_breaks_receipt.md), and posts under way no longer have to be cancelled.

**Cost.** The first proofs after a builder's start can be posted a block later.

**Not chosen.** A fence after every start of the whole group would add two minutes to each power cut.

A builder that reconnects with a lost batch of the same height as the new receipts [was dealt with later](builder_shows_loss_late.md).

**Tests.** `tests/repro/stranded_builder_posts_again.py`, and `a_new_builder_posts_alone_only_once_the_ledger_would_expose_a_backup_that_lacks_it`.
