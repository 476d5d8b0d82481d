# Constant reorganizations make receipts late

A model found it on real processes. At `--reorg-rate 1`, one or two of 17 batches were up to 12 blocks late in three runs of five. Nothing was lost. At 0.5, two runs passed.

**Cause.** Admission allows a fixed five blocks for posting. Its guards count only batches that are in no block, so each inclusion that is later undone opens it again.

**Open.** No fix was tried. The next step is to measure the blocks from a first post to finality, and charge them to the budget and to the wait before sealing.

**Test.** `trades_are_refused_while_reorganizations_undo_every_post` in `veil-settlement` is expected to fail. The script takes four minutes and depends on chance, so CI does not have it.
