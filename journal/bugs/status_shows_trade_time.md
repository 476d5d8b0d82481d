# The public status dated the first trade of each batch

Found by a model, testing the released code on real processes.

**How it showed.** On a quiet chain, `sealed_batches` rose a nearly constant time after a batch's first trade, which dated that trade to 50 ms.

**Cause.** The wait before a seal began with the first action.

**Fix.** The wait now begins and ends with a block. Publishing the counts only once a block would have left the same leak in the page's list of batches and in the time of the post.

**Tests.** `the_time_of_a_seal_does_not_show_when_in_its_block_a_trade_was_made`, and `tests/repro/status_shows_trade_time.py`. The script traded at random moments, so its control could fail by chance. It now trades early and late in a block by turns, with the same limit.

**Cost.** A batch that is not full is sealed half a block sooner on average, and never later.
