# Another device's filled order was shown as lost

Found by a model, testing the released code on real processes.

**How it showed.** An order that filled in the middle of a look was `lost` with nothing traded, for good.

**Cause.** The wallet did not have the order's note yet, so it dropped the fill, and never asked about an ended order again.

**Fix.** If a report counts more fills than the wallet can, the wallet catches up with the operator and counts again. An order that is called filled and lacks fills is asked about until it expires.

**Tests.** `tests/repro/filled_order_shown_lost.py`.

**Cost.** None.
