# A market order slips 10% just after its exchange changes its leader

A model found it on real processes, in release 0.7.0.

**How it showed.** A sale with 0.5% of slippage was signed for 1,791, and sold at 2,000 and then at 1,800. The maker that bid 2,000 was 100 ms away.

**Cause.** A new leader showed its prices without the quotes, although takers waited for those. The order took its bound from that gap.

**Fix.** A side shows nothing worse than a price that takers wait for. If the leader has never had that price, it shows none, and a market order waits for one during a term's first four seconds. That also covers a command, which has no old leader's price to go by.

**Cost.** After a failover, a side can have no price for up to four seconds if a connected maker is silent. In those seconds, a market order in an empty book takes up to half of its deadline to fail.

**Tests.** `market_order_slips_at_failover.py` and `a_new_leader_shows_no_price_behind_a_quote_that_takers_wait_for`. `failover_passes_slow_maker.py` had taken the false price as its sign of a new leader, and now waits for any answer without the old bid.
