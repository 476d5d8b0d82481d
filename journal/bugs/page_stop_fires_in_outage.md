# The page sends a stop that is already reached while an unrelated exchange is down

A model found it in Chromium on a real cluster, in 0.6.0-dev.

**Promise.** G8, and `docs/app.md`: the page "does not send a stop that the best price has already reached, since that would trade at once".

**How it showed.** Of two exchanges, the one that is not the home of ETH/USDC was down. The page had its banner, and its bid went on moving, to 2,000. A sale of 1 ETH with a stop at 2200 and a limit of 1900 was sent, and sold at once at 2000, under the words "The stop order is placed". With both exchanges up it was not sent.

**Cause, by reading.** `flaw` in `web/trading/order-form.js` skips the check unless `hasPrices()`, and so fails open. `hasPrices` in `state.js` needs `reach.exchange`, which is false while any exchange is silent. It is also false while the feed is closed.

**Fix.** The page goes by the last price that it has, even if that may be old. If it has none and cannot ask, it sends no stop.

**Test.** `tests/repro/page_stop_fires_in_outage.py`.
