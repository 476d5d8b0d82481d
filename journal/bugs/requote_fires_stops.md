# An ordinary requote fires other traders' stops

A maker quoted a bid of 2,000, another bid rested at 1,500, and a trader had a stop at 1,900. The maker raised its bid to 2,001, and the stop sold at 1,500. A model found it with real daemons, and no fault was needed.

**The cause.** A desk signs a quote anew when it passes its limit, grows, is renewed or gives up its proceeds. The quote is off the book for some round trips meanwhile, and stops took the next best price for the market's.

**The fix.** A price that leaves the book still counts for stops, until its order or that one's replacement is listed again, or for a second at most. This holds for a quote, unless fills have used it up.
It also holds for an order that is held off the book because a fill overtook its replacement. The test is `a_quote_that_is_signed_anew_fires_a_stop_only_by_its_new_price`.

**The cost.** When makers cancel their quotes, stops fire a second later. A desk that needs over a second to sign again can still fire them. A maker that shows a bid for an instant in every second
holds back the stops below it, for as long as no ask is as low as that bid.

**Not chosen.** A stop's condition could have to hold for a second. That would also delay stops after real trades, when they matter most.
