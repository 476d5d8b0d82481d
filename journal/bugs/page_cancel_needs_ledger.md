# The trading page cannot cancel if it is loaded while the ledger is down

A model found it on real processes, in 0.6.0-dev.

**Promise.** E5 (cancelling works with the ledger down) and G7.

**How it showed.** The ledger was killed, and the page reloaded. It said Live and listed the order. Cancel and Cancel all sent nothing and gave no message. The order traded once the ledger was back. A page that was loaded before the outage cancels it. By reading, the order form is dead in the same way.

**Cause, by reading.** `maySend` in `web/trading/calls.js` is false until `prefix` is set. That waits for `account` in `state.js`, which only `/balance` gives, and `/balance` fails without the ledger. The buttons are only marked `aria-disabled`, and `send` returns false in silence.

**Fix.** The page learns its account from `GET /wallet`, which needs no node. A press while the page is not connected now says that nothing was sent.

**Cost.** The API has one more call.

**Test.** `tests/repro/page_cancel_needs_ledger.py`.
