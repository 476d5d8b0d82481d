# The page blamed the wallet for the cluster's outage

A model found it in Chromium, in 0.5.0.

**How it showed.** With the sequencers stopped, the page flipped between Live and Stale, and said that the wallet had not answered. While Stale, it sent nothing. Withdraw listed no token, and on a phone the warnings scrolled away.

**Cause.** The page judged the wallet by `/markets`, `/fills` and the feed, which all wait for the cluster. Withdraw listed what was available, which a wallet that is cut off does not know.

**Fix.** Only `GET /wallet`, which needs no node, decides between Live and Stale. Every other part has its own banner. Tabs take turns at each reading, so that those which hang do not use up the browser's six connections.
Withdraw lists what the wallet holds. The banners stay at the top of the screen, and no outcome covers them.

**Open.** Once the page has stopped retrying, an outcome stays unknown until Repeat is pressed. A row of the history has no request id, so the page cannot match the two.

**Test.** `tests/repro/page_blames_wallet.py`, and "it fits a phone" in `web/tests/trading.test.js`.
