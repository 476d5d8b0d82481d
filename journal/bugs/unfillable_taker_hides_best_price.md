# Sales that cannot fill send other sellers to a worse bid

A model found it on real processes, in release 0.7.0.

**How it showed.** Three wallets with nearly full notes sent immediate sales. Of 40 sales by another trader, 9 got 1,810 and 6 got nothing, while a bid at 2,000 stood.

**Cause.** That of [`unfillable_taker_fires_stop`](unfillable_taker_fires_stop.md). Later takers passed a maker that only unjudged fills had used up.

**Fix.** A taker that would go on to a worse price, rest or end waits for the verdict. A wallet now makes room for a sale, so these sales really trade.

**Cost.** Such a taker waits one round of the log, and the market's later orders wait behind it.

**Tests.** `unfillable_taker_hides_best_price.py` took a sale that traded for a broken setup, and now accepts it if it has filled the bid. So the wait itself is tested in the book, by `a_fill_that_is_refused_hides_no_price_from_takers_stops_or_onlookers`.
