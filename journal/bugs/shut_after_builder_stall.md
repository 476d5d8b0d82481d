# Trading stayed shut after a builder's long stall

A model found it on real processes at 4594b78. A builder could not fetch one batch for 800 blocks. Long after the link was mended, each trade was refused, until the builder was restarted.

**Cause.** The stall was recorded as building time. Samples left only when 64 more batches were built, and with no trades there were none.

**Fix.** A sample counts as 50 blocks at most, which leaves room for small batches, and lapses after 50 blocks, as those of proofs do.

**Test.** `a_stall_that_has_ended_counts_for_one_deadline_at_most` in `veil-settlement`. The finder's script passed once with the fix. It takes five minutes, so CI does not have it.

**Cost.** A chain that is idle for 50 blocks forgets that its builder is slow.

**Not taken.** Leaving out the slowest sample would also hide the first full batch over a slow link.
