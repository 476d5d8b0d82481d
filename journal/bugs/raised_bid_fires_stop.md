# Raising the best bid fired a sell stop

A model found this on real processes. A bid of 2,000 was replaced by one of 2,010, which took 70 small asks and then rested. A stop at 1,900 sold at 1,500.

**Cause.** The replacement ran out of fees after 64 fills, and its desk signed the rest again. Neither row was listed meanwhile, and only quotes and held orders counted while they were away.

**Fix.** Any price that has stood leaves an [absence](../absences.md). That passes to the replacement, and from there to the desk's next row. It also covers a replacement that waits for credit or is parked, and an order whose last fill the log may yet refuse.

**Test.** `raised_bid_fires_stop.py`, `takers_and_stops_wait_for_an_order_that_is_briefly_away` and `a_stop_goes_by_an_order_that_only_the_exchange_keeps_off_the_book`.

**Cost.** A stop fires only once the log has taken the fill that moved the price, which is one round trip later. If the desk does not go on, stops wait four seconds.
