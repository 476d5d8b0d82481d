# The page's advice made a deposit twice

A model found it in Chromium on a real cluster, in 0.5.0.

**How it showed.** After an interrupted deposit, the page said to run it again. Doing so in the form deposited a second time.

**Cause.** The page passed on texts that the wallet words for the command line, where running a command again keeps its identity. A form makes a new request id.

**Fix.** An unknown outcome shows only its cause and Repeat. The wallet's notice of an interrupted command is left out. A banner, drawn from the balance's `unfinished`, names such commands for as long as they last, and says that entering one would make a new one.

**Test.** "the page does not pass on advice to run a command again" in `web/tests/trading.test.js`. It plants the wallet's texts in the answers. In one run with the ledger killed during a deposit, the page gave no such advice, and the deposit arrived once.

**Cost.** The feed's notices have no codes, so the page knows this one by its first words.
