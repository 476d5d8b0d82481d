# Receipts went on after the builder had slowed

A model found it.

**How it showed.** The only builder's disk became slow under a steady load. Admission stayed open for 19 more blocks, and 7,449 of 30,611 receipts were late.

**Cause.** The builder's pace was the mean of 64 batches, and the time of the batch in hand was spread over all of them. The model slowed the builder only by half.

**Fix.** The pace is never quicker than the quicker of the last two batches. Nor is it quicker than one batch that has taken over a block, while others wait for it.

**Not chosen.** Trusting the last batch alone would close admission after any stall, and an idle builder would then get no batch that could show its recovery.
Comparing the counts of built batches at the leader would need no new estimate, but would see a slowdown only after three blocks.

**Tests.** `receipts_from_three_blocks_after_the_builder_has_slowed_are_in_time` slows it by 2 to 200 times. Without the fix, a receipt took 899 s at 50 times. `slowed_builder_makes_receipts_late.py` plays it on real processes.
One unit test expected a hang of 65 s to count as 1.1 s a batch, which was this bug. It now expects 65 s.

**Cost.** A builder that stalls for over a block under a heavy load now closes admission, where that took about six blocks at 5,000 trades a second. The model's healthy loads are refused no more than before.

## Still open: small batches

A model that tested the fix found that it misses a light load. A slow batch is counted as a full one, so one of 300 actions looks six times too quick. At 60 trades a second, 387 receipts were late, against 399 with 0.7.0. See `slowed_builder_small_batches.py`.
Using the batch's own size has not been tried. It must not take one stall of a tiny batch for a slow builder.

## Still open: the provers

Their pace comes only from finished proofs. At a fifth of their speed, receipts from three blocks on are in time in the model. At a twentieth a proof takes ten minutes, and trades are refused only once the oldest is 22 blocks old.
A healthy proof takes two and a half blocks, so three cannot be enough to tell. The age of the running jobs could close admission much sooner than now, and has not been tried.
See `receipts_from_three_blocks_after_proofs_have_come_to_take_ten_minutes_are_in_time`.
