# One flipped bit made immediate orders' request ids trade again

Found by a model, testing unreleased code on real processes.

**How it showed.** A bit flipped in the log of immediate orders while the daemon was stopped. The next start cut the file to nothing, and five ids for 1 ETH each bought 9.

**Cause.** Any entry that did not open was taken for a torn end, as in [the record of fills](fills_cut_after_bit_flip.md).

**Fix.** The wallet's logs now name damage. This log was then [taken out](../immediate-orders.md), and each order has its own file.

**Tests.** `a_synced_record_that_is_flipped_zeroed_or_cut_is_named_and_the_file_is_left_alone`, for the logs that remain.

**Cost.** That of the removal.
