# A builder dropped the only proof of a loss, and a stolen one could invent one

A model found both by reading, in [an earlier fix](builder_shows_loss_late.md). The first shows on real processes.

**How it showed.** A sequencer went back to a backup unnoticed, and a cancelled order was resumed. A builder returned with a lost batch, and dropped it before the leader had judged its report. The order then traded.

**Cause.** A builder reported only the state of its trees. That vanished with the batch, and was only the builder's word, so a false one ended every order.

**Fix.** From format level 2, a builder also reports the endorsed outlines of its latest batches, and of the last that it dropped. A loss is proven if the log has another batch under such a number, or has passed that height with fewer batches.
Only committed batches are endorsed, so neither can hold for the log's own batch, however far behind a replica is. The builder's word still stops trading while it holds batches that the log lacks, but ends no order after the start.

**Cost.** Up to 440 bytes in each report, and a signature's check for each outline that a sequencer does not know as its own. A sequencer keeps the outlines of its last 16,384 final batches in memory.

**What remains.** The outlines are in memory at both ends. So the proof is lost if the builder restarts, or if the batch in its place was final before the sequencers' last snapshot and they have restarted since.
A stolen builder can still stop trading. When the whole group starts, its word still counts as a loss, which ends the orders that the start had suspended.

**Tests.** `tests/repro/dropped_batch_proves_loss.py`, `a_builder_that_has_dropped_a_lost_batch_still_proves_the_loss` and `a_builders_word_for_a_lost_batch_ends_no_order`.
