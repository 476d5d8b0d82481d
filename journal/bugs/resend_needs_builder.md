# With no builder up, a resend of a settled action stayed unknown

Found by a model, testing unreleased code on real processes.

**How it showed.** With the only builder killed, a resend of a final action got "unknown" and its look-up failed, for as long as the outage lasted.

**Cause.** Sequencers had begun to take final batches only from builders, so that the ledger would not learn which was wanted. A sequencer with a builder inside asked only that one.

**Fix.** A sequencer also asks the builders inside the others. While no builder works, it reads the batch's whole window from the ledger.

**Tests.** `tests/repro/resend_needs_builder.py`.

**Cost.** During such an outage the ledger learns the window of 256 batches, and sends up to 110 MB for each batch that is wanted. A resend can still be unknown while the only builder copies a long chain onto an empty disk.
