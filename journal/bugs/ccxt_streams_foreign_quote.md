# `watch_orders` gives another device's quote as an open order, with the wrong terms

A model found it on real processes, in 0.6.0-dev.

**Promise.** `docs/python.md`: `watch_orders` "does not follow quotes". `docs/feed.md`: an `order` message is for "any other order" than a quote.

**How it showed.** A second device quoted 1 ETH at 2010, with a limit of 1900. `watch_orders` on the first gave an open order for 2 ETH at 1900, which `fetch_open_orders` did not list. In another run it was 4 ETH. A bot that tends the orders it hears of would cancel the quote or count it wrongly.

**Cause, by reading.** The daemon sends `News::Quote` only for its own named quotes. Another device's goes out as an `order` message with its signed size and limit. `Orders.follow` in `clients/python/src/veilmarket/ccxt/streams.py` passes on every such message, while `reading::orders` in `crates/cli/src/wallet/serve/reading.rs` leaves quotes out of the list.

**Fix.** The feed and `/orders` leave out the same quotes, by one rule. That became possible once [tickets marked mandates](live_mandate_called_filled.md). It costs nothing.

**Test.** `tests/repro/ccxt_streams_foreign_quote.py`.
