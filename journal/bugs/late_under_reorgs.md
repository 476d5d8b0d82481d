# Constant reorganizations made receipts late

A model found it on real processes. At `--reorg-rate 1`, one or two of 17 batches were up to 12 blocks late in three runs of five. Nothing was lost. At 0.5, two runs passed.

**Cause.** Admission allowed a fixed five blocks for posting. Its guards count only batches that are in no block, so each inclusion that was later undone opened it again.

**Fix.** The reorganizations of the last 16 blocks are charged to each new trade, and to the time for which its batch stays open. When they use up the budget, trades are refused.
Those that undo nothing count too, or admission would reopen whenever it had nothing left to lose.

**Tests.** `trades_are_refused_while_reorganizations_undo_every_post` and `reorganizations_shorten_a_batchs_wait_and_then_shut_admission_until_they_thin_out` in `veil-settlement`.
The finder's script takes four minutes and depends on chance, so CI does not have it.

**Cost.** Beyond six setbacks in 16 blocks, batches are smaller and so cost more for each trade. A ledger that reorganizes at nearly every block gets no trades.

**What remains.** At a rate of 1, we reckon that a post lasts one time in five. A receipt from the first 15 blocks of such a spell can still be late, as no poster can make a post last.
`a_batch_is_final_in_time_when_every_block_has_a_reorg` in `veil-ledger` is expected to fail. It gives each of 200 batches the 33 blocks that admission leaves, and posts again before every block.
It passes at a rate of 0.25. At 0.5 it fails too, on a batch that met about 20 reorganizations in 30 blocks.
