# A taker passed an order that was being replaced

A model found this on real processes. An ask was moved between 2,000 and 2,001 seven times a second, and 39 of 381 purchases paid 2,500.

**Cause.** A confirmed taker passed over an order whose replacement was in flight. It also passed one that was held off the book because a fill had overtaken its replacement.

**Fix.** The taker [waits](../absences.md). Once it has waited all that it may, the hold ends and further replacements are declined until it has traded. So it never passes an order that is only being replaced.

**Test.** `taker_skips_replaced_order.py`, `a_maker_that_is_always_away_delays_few_takers_for_long_and_dodges_none` and `a_maker_that_always_has_a_replacement_in_flight_is_filled`.

**Cost.** The taker, and the market's orders behind it, wait for a round trip to the log, or to the maker's desk. A maker whose desk needs over 200 ms to sign again can be overtaken more than once.
