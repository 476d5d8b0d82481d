# An order that another device replaced stays `cancelled` on the one that placed it

A model found it on real processes. It is open, and no fix has been tried.

**How it showed.** The placing folder caught up between another device's move and its new order. It kept the old order as `cancelled`, while other folders said `replaced`.

**Cause.** `Tracked::follow` ends an order whose note is gone, though its exchange lists it as paused. The wallet never asks about an ended order again.

**Next step.** Ask the exchange again about an order that ended for its note while it was still listed.
