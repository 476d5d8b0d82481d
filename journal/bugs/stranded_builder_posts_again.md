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

## After a reorganization

A reorganization can drop the piece that was to expose the backup. The builder still counted it, and posted the lost batch again (`stranded_builder_wins_after_reorg.py`).

| Option | Verdict |
|---|---|
| Count a piece only once it is final | It delays the first proof after every start of a builder by four blocks. The ledger's status also does not say which pieces are final, and one of 0.6.0 never would |
| The ledger remembers the pieces that it has dropped | That is new replicated state, which must be forgotten at the right time, or a rebuilt log would find a loss at each start |
| **An appointment holds only until the next reorganization** | Chosen. It ends once the builder is appointed after one of its batches is final |

The first draft compared the count of reorganizations in the builder's last status. But a builder that was cut off has an old status, and learns from fresh answers that its pieces are gone. So it asks for the status after those answers.
It also sends no proof in one round with that proof's data, as such a round could be held up until after the restore.

**Cost.** Until then, each round of posts takes one more call. If the sequencers stop in that time and the ledger then reorganizes, the builder's receipts wait for them.
