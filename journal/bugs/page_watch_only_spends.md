# A watching wallet's page offered every way to spend

A model found it in Chromium on a real cluster, in 0.5.0.

**How it showed.** Each button ended in a refusal, and a banner said for good that the orders might be out of date.

**Cause.** The page never read `watch_only`.

**Fix.** It says that the wallet only watches, hides the order form and the buttons for funds, and asks for no orders.

**Test.** "a wallet that only watches" in `web/tests/trading.test.js`.
