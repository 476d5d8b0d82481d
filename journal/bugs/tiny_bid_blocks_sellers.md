# One tiny bid ended every sale in its market

A model found this on real processes. A bid worth less than one fee stood first in a market against FEE, and every sale that reached it ended untraded.

**Cause.** A taker that gets FEE pays from its proceeds, so it takes no fill below the fee. The book then ended the taker, even when the maker was the small one.

**Fix.** The smaller order ends, as it does when no whole amounts fit.

**Test.** `tiny_bid_blocks_sellers.py` and `a_maker_that_is_worth_less_than_the_takers_fee_gives_way`.

**Cost.** None is known. No taker could have filled that bid.
