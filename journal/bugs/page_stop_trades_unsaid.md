# The page called a stop open that had traded

A model found it in Chromium on a real cluster, in 0.5.0.

**How it showed.** A stop that was already reached filled at once, under the words "Nothing has traded". Switching sides kept the prices, which led to such stops.

**Cause.** The wallet answers once the order is open, and the exchange fires it just after.

**Fix.** The form does not send a stop that the shown price has reached, and empties its prices when the side changes. The answer names the stop, and no longer says that nothing has traded.

**Test.** "a stop that is already reached" in `web/tests/trading.test.js`.
