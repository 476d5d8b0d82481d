# An immediate order was `refused` on the word of its exchange's gateway, and traded

Found by a model that tested the real programs.

**How it showed.** The gateway said "overloaded" to the match and passed it on. The wallet advised trying again, which would buy twice.

**Cause.** The order's ending was taken for final, though its signatures were still good.

**Fix.** Such an order's outcome is `unknown` while its links can fill. A rerun finds the fill, or signs again on the same note, so only one of the two can trade.

**Tests.** `tests/repro/order_refused_by_lying_gateway.py`, and `order_refused_before_by_lying_gateway.py`, with which a model got round the first fix.

**Cost.** An honest refusal of that kind is `unknown` too, until a rerun gets through or the order expires. If the operator already says that it refuses trades, the wallet signs nothing, and that is `refused`.

[Another fix](order_ended_by_lying_gateway.md) covers the other refusals.

**Since the order table.** Only the log's signed answers decide an order. So `order_refused_before_by_lying_gateway.py` lost its trigger and was deleted. `tests/repro/order_refused_by_lying_gateway.py` checks the promise. `tests/repro/order_refused_by_lying_gateway.py` has the exchange and the wallet's gateway forge the end of an order that traded.
