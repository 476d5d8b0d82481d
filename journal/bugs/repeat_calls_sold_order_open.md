# The page and CCXT call a sold order open after a repeat

A model found it in Chromium and with the CCXT client on a real cluster, in 0.6.0-dev. It takes no fault but a slow answer.

**Promise.** C10: an order is `open` only until the wallet knows that it has ended. E23: an order shown as filled never opens again. G2: the page reports an action's outcome.

**How it showed.** The user left the page while a sale said "Sending…". The sale rested and was bought. On return the page repeated the call, and said in green "Nothing has traded. The order is open." In CCXT, `fetch_order` gave `closed` with 1 filled, and `create_order` with the same `clientOrderId` then gave `open` with 0 filled. That is the call which the manual prescribes after `RequestTimeout`.

**Cause, by reading.** With a request id, the daemon repeats its first answer, as A3 says (`Trader::placed` in `crates/wallet/src/trader/ordering.rs` refreshes only a call that has no id). Both clients present that old snapshot as the order's state now. Neither `ofOrder` in `web/trading/results.js` nor `create_order` and `edit_order` in `ccxt/trading.py` look at `repeated` or read the order again.

**Fix.** Both clients read a repeated order again. If that read fails they give the first answer, as the call has taken effect.

**Test.** `tests/repro/repeat_calls_sold_order_open.py`.
