# A second tab sent a withdrawal whose first outcome was unknown

A model found it in Chromium on a real cluster, in 0.5.0.

**How it showed.** One tab lost the answer to a withdrawal. A tab that was already open showed nothing, and sent the same withdrawal again.

**Cause.** Each tab read the saved calls once, and then went by its own copy.

**Fix.** The browser's storage is the only list of open calls, and each tab follows its changes. A Web Lock lets one tab at a time send a call, so no tab carries out what another reports as not done. A first version saved the call before it took the lock, and failed the test of two tabs. The other tab could then send first, so the call is now saved under the lock.

**Test.** "a tab that was already open" in `web/tests/trading.test.js`. The next test there covers Repeat and Forget it.
