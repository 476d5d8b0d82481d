# A triggered stop became the maker at a new leader

A model found this on real processes. A stop was triggered while trades were refused, and the leader was killed. The bids that it should have sold to ended as `would_take`.

**Cause.** Of two crossing orders, a new leader makes the later one the taker. It dated a stop from its opening.

**Fix.** Every member notes when a stop was triggered, and uses that to tell the taker. An image does not have that time, so a triggered stop with no fill counts as later than all of its rows.

**Test.** `triggered_stop_becomes_maker.py` and `a_triggered_stop_is_the_taker_at_a_new_leader_too`.

**Cost.** After an image, such a stop takes from a later order that crosses it and had not been matched yet. It should have been that order's maker.
