# An order that another device replaced stayed `cancelled` on the one that placed it

**Found by.** A model, on real processes.

**How it showed.** The placing folder caught up between another device's move and its new order. It kept the old order as `cancelled`, while other folders said `replaced`.

**Cause.** `Tracked::follow` ended an order whose note was gone, though its exchange listed it as paused. The wallet never asked about an ended order again.

**Fix.** Such an order stays open while its exchange lists it, as it does on other devices. A command that is about the order still ends it without the exchange. If it has ended for its note, as when the pause ran out or the exchange was silent, `orders ID` and `orders --all` ask whether it has been replaced since.

**Test.** `tests/repro/replaced_order_shown_cancelled.py`.

**Cost.** An order whose note another device has revoked reads `open` until its exchange notices, which looks every 250 ms.

**Not chosen.** Asking about every such order in every catch-up would cost a call for each until it expires.

**Since the order table.** A replacement and its move are one command of the log, which takes both or neither. `tests/repro/replaced_order_shown_cancelled.py` holds that command on its way.
