# The page lost clicks while a list changed

A model found it in Chromium on a real cluster, in 0.5.0.

**How it showed.** With moving prices, 14 of 30 clicks on a market did nothing. A Cancel that was held during a fill sent nothing.

**Cause.** `show` replaced the whole list, so the button that was released was not the one that had been pressed.

**Fix.** `show` keeps each unchanged button and all that is around it, and rows are named after their buttons. A press also stays with its button when a row above it goes. A first version updated every node in place, which hid changes from a test that watches the cluster's page. Pausing the drawing during a press was considered, but a missed release would freeze the page.

**Test.** "a click counts although its row changes or moves meanwhile" in `web/tests/trading.test.js`.
