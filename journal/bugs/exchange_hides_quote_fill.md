# An exchange could hide a quote's fill from a running daemon

Found by a model that tested the real programs.

**How it showed.** The history had the trade, and `/fills` was empty and `up_to_date`.

**Cause.** The record looked for a standing quote's fills only where the exchange reported them.

**Fix.** That of [the forgotten fill](known-5-forgotten-fill.md).

**Tests.** `tests/repro/exchange_hides_quote_fill.py`.

**Cost.** None more.

**Left.** The fill has no `order`, and `/quotes` still shows the quote as its exchange does.

**Since the order table.** Only the log's signed answers decide an order. `tests/repro/exchange_hides_quote_fill.py` has a relay drop all that the exchange says of the quote.
