# The page bought ten for 0 010

A model found it in Chromium on a real cluster, in 0.5.0.

**How it showed.** An amount of `0 010` bought 10 ETH, while Total showed a dash.

**Cause.** The wallet took the space for a thousands separator. The form worked out its total with JavaScript's own reader, and sent the raw text.

**Fix.** The page reads each number once, and both shows and sends the plain digits. A group of thousands cannot follow a leading zero. The dialogs that move funds use the same reader.

**Test.** "a number is sent as its total reads it" in `web/tests/trading.test.js`.
