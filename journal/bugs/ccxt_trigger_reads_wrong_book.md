# A CCXT trigger was checked against another exchange's book

A model found it on real processes, as a hole in [an earlier fix](ccxt_trigger_trades_at_once.md).

**How it showed.** A sale with a trigger of 1,950 named an exchange where the bid was 1,900. It sold at once, because the bid at the market's home was 2,000.

**Cause.** The check left the order's `exchange` out of its call for the book. It also let any trigger pass in an empty market, where one that was meant to take a profit fires at the first bid.

**Fix.** The check reads the order's own exchange. A `triggerPrice` is refused if there is no price. A `stopPrice` and a `stopLossPrice` say their direction, and are taken.

**Tests.** `tests/repro/ccxt_trigger_reads_wrong_book.py`, and `test_a_trigger_needs_a_price_to_tell_its_direction`.

**Cost.** A bot that gave a `triggerPrice` in an empty market must give a `stopLossPrice`.
