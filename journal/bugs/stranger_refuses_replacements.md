# A stranger with no funds has others' replacements refused

A model found it on real processes, in release 0.7.0.

**How it showed.** Beside a stream of false bids at 2,080, all ten moves of a post-only ask to about 2,050 were refused as `would_take`. The best bid was 1,900.

**Cause.** The book counted unconfirmed orders as real when it judged a replacement.

**Fix.** Only confirmed orders turn a replacement away. One that would meet an unconfirmed order is deferred until the log has judged that, so a real order still leaves the old one in place. It is deferred only once, or false orders could keep it back for ever.

**Cost.** Such a replacement takes one more round of the log. If a second real order crosses it in that round, it opens and ends at once.

**Tests.** `stranger_refuses_replacements.py` and `a_false_order_has_no_replacement_refused_and_a_real_one_leaves_the_old_order`.
