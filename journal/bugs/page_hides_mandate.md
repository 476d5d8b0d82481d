# The trading page has no Cancel all when only mandates or quotes are open

A model found it on real processes, in 0.6.0-dev.

**Promise.** G7: the page shows every device's open orders, and Cancel all also ends a bot's quotes.

**How it showed.** A wallet had one priced mandate, which `orders` listed. The page said "You have no open orders." and had no Cancel all. The mandate then traded. It is the same with a daemon's quote, which the documents do say is not listed.

**Cause, by reading.** `orderList` in `web/trading/lists.js` returns before it draws Cancel all if the list is empty. `orders` in `crates/cli/src/wallet/serve/reading.rs` leaves out every order with a `quote_limit`, which includes mandates.

**Fix.** Cancel all is there whenever the token may trade, also while the list is empty or cannot be read. An empty list says that a bot may still have quotes. The daemon [now lists mandates](daemon_hides_mandate.md).

**Test.** `tests/repro/page_hides_mandate.py`.
