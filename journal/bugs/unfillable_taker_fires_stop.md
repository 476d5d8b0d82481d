# Sales that cannot fill hide the best bid, and fire a stop

A model found it on real processes, in release 0.7.0.

**How it showed.** A trader sent sales on notes that were too full for any price above their limit. A stop at 1,900 then sold to that trader's bid at 1,810, while a bid at 2,000 stood untouched. The sales cost nothing.

**Cause.** The book took a confirmed taker's fills for certain, and took their makers off the book. The sequencers then refused the fills.

**Fix.** A maker stays listed until the log has taken the fills that use it up, whatever might refuse them. The sequencers' leader also declines a sale whose note lacks a fixed room. [The design](../unjudged-fills.md) has the options.

**Cost.** A stop that a trade reaches fires one round of the log later.

**Tests.** `unfillable_taker_fires_stop.py`, and in the book `a_fill_that_is_refused_hides_no_price_from_takers_stops_or_onlookers` and `no_false_or_unfillable_order_changes_a_fill_a_trigger_a_replacement_or_a_price`.
