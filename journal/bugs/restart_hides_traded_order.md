# An order that another device traded while the daemon was down is in no list or stream

A language model found this. It takes two devices and one orderly restart of the daemon.

- **How it showed.** The laptop sells 2 ETH while the daemon restarts. The daemon then has the fill, with its order's id. But `watch_orders` never tells of the order,
  `fetch_closed_orders` is empty, and `/orders?all=true` lacks it with `cut_at` null and `up_to_date` true. After one `fetch_order` of that id it is listed (seen by hand),
  so the sequencers still had it.
- **Cause (by reading).** A round lists only open rows. Fills of an unknown order are kept under `Subject::Tag`, and nothing reads that order: `Desk::ask_about` (`crates/desk/src/desk/searching.rs`)
  runs only when a caller names it. `cut_at` reflects only the limit of 1,024. CCXT's `Orders.catch_up` goes through the fills only if `has_gap`.
- **FAIL lines.**
  `FAIL: watch_orders never told of the order that sold 2 ETH, and raised no InvalidNonce`
  `FAIL: fetch_closed_orders is empty, although fetch_my_trades names a filled order`
  `FAIL: /orders?all=true lacks it, with cut_at null and up_to_date True`
- **Fix to try (untested).** When a round finds a fill whose order is unknown, read that order from the log. If the log has forgotten it, set `cut_at` to the fill's time or later.

**Open.** No fix has been tried.

**Test.** `restart_hides_traded_order.py`.
