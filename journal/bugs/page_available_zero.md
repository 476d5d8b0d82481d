# The page showed nothing as available during an outage

A model found it in Chromium on a real cluster, in 0.5.0.

**How it showed.** With the sequencers stopped, every token had 0 available.

**Cause.** A wallet that is cut off lists no available funds, and the page read a missing entry as zero.

**Fix.** A missing entry is zero only in a balance that is up to date, and a dash otherwise.

**Test.** "what a wallet that is cut off cannot know" in `web/tests/trading.test.js`. It plants such an answer.
