# A stop fires past a maker that is silent or far

A model found it by reading the limits of release 0.7.0.

**How it showed.** A maker's daemon hangs while its exchange changes its leader. Its quote would have stood under the old leader, but the new one has no price for it. After four seconds a stop fired, and sold far down the book.

**Fix.** Such a quote now holds stops as a suspended order does: until it ends, or a live price shows where the market is. So a failover alone fires none. Mandates and quotes with cancel on disconnect are left out, as four seconds of silence end their prices under any leader.

A maker that is a second away can miss its deadline, because fills keep overtaking its replacement, and its desk then ends the quote. Stops waited one second for its next quote, which is less than its round trip. They now wait four.

**Cost.** If a market really falls, has no ask at the stop's price and has never been above it since the failover, the stop waits until the silent quote ends.

**What was not fixed.** Takers still pass a silent maker after 1.2 s, or one maker could stop a market. The far maker's quote still ends. A longer wait for it was weighed, but any trader can cause that wait. A stop's waits still add up to four seconds for a price that is away more than it is there.

**Tests.** `silent_maker_fires_stop.py`, `a_quote_that_is_never_stated_holds_a_stop_until_it_ends_or_the_market_shows_where_it_is` and `a_stop_waits_four_seconds_for_a_maker_that_gave_up_a_replacement_which_fills_overtook`.
