# The page's market order traded at twice the price that it showed

A model found it in Chromium on a real cluster, in 0.5.0.

**How it showed.** The form said about 500 USDC. The call was held up for 2 s while the best ask went from 10 to 20, and the page's own retry paid 1,000.

**Cause.** The page sent only a slippage, which the wallet counts from the price when the call arrives.

**Fix.** The form works out a worst price from the price on the screen, in whole numbers, shows it, and sends an immediate-or-cancel order with that limit. Every repeat has the same limit. The wallet refuses a small total that is not whole, so the price is rounded towards the best one until its total can be signed.

**Test.** "a market order that arrives late" in `web/tests/trading.test.js`.

**Cost.** Rounding can give up some or all of the slippage in a market whose quote asset has no decimals. There, a small order at a price with no finite decimal, such as a third, is refused by the code, and must be placed in the reversed market.
