# The page showed another wallet's invoice

A model found it in Chromium on a real cluster, in 0.5.0.

**How it showed.** A second wallet was served at the same address. Its page offered the first wallet's invoice to copy, and paying that paid the first wallet.

**Cause.** The tab stored its notices under one key for all wallets.

**Fix.** Notices and the chart's samples are stored under the wallet's account, as calls were. A page that finds another account behind its token loads itself anew.

**Test.** "another wallet at the same address" in `web/tests/trading.test.js`.
