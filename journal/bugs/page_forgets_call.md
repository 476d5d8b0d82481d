# The page can forget a call when the browser is killed

A model found it by reading.

**Cause.** The page saved its open calls in `localStorage`, which a browser writes out only seconds later. Its owner could then enter a payment again with no warning.

**Fix.** Each call is also written to IndexedDB, with strict durability, before it is sent. A call that is found only there comes back as unknown, and waits for **Repeat**.

**Also mended.** The API leaves out advice that names a command, so the page's refusals often had none. The page now has its own for each common code.

**Tests.** "a call outlasts the loss of what the browser had yet to write out" and "a refusal says what to change", in `web/tests/trading.test.js`. The first clears `localStorage`, and kills no browser.
