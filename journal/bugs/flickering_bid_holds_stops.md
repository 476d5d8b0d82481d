# A flickering bid held back others' stops

A model found this on real processes. A trader set and cancelled a bid worth 2 USDC three times a second. A stop at 1,900 did not fire in 20 s with the best bid at 1,850.

**Cause.** Each cancelled quote counted for a whole second, and nothing added those seconds up.

**Fix.** Each stop has its own [account of waiting](../absences.md), which grows while only absent prices hold it back, and shrinks at other times.

**Test.** `flickering_bid_holds_stops.py` and `a_price_holds_a_stop_for_long_only_if_it_is_there_more_than_it_is_away`.

**Cost.** Such a trader still delays a stop by a second, or by four if it really signs its quote anew. An honest maker that is away more than it is there stops counting too.
