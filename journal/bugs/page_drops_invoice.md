# Later notices pushed an invoice off the page

A model found it in Chromium on a real cluster, in 0.5.0.

**How it showed.** After five requests the first invoice was gone, and the page had no other copy.

**Cause.** The page kept four notices of any kind.

**Fix.** An invoice stays until it is dismissed. The notices scroll, with the latest first.

**Test.** "later notices do not push an invoice out" in `web/tests/trading.test.js`.
