# A triggered stop became the maker at a new leader

A model found this on real processes. A stop was triggered while trades were refused, and the leader was killed. The bids that it should have sold to ended as `would_take`.

**Cause.** Of two crossing orders, a new leader makes the later one the taker. It dated a stop from its opening.

**Fix.** Every member notes when a stop was triggered, and uses that to tell the taker. An image does not have that time, so a triggered stop with no fill counts as later than all of its rows.

**Test.** `triggered_stop_becomes_maker.py` and `a_triggered_stop_is_the_taker_at_a_new_leader_too`.

**The second fix.** After an image, such a stop took from a later order that crossed it and had not been matched yet, although it should have been that order's maker.
From format level 2, [places are times](place_counts_all_orders.md), and a trigger dates its row with the next one. The image then has the order of the two, with no new field.
`a_triggered_stop_that_has_rested_is_the_maker_of_a_later_order_after_an_image_too` shows that.

**Cost.** None is known. A stop that opened below that level is treated as before.
