# An order that expires on its way to the log reserves the best price

A model found it on real processes, in release 0.7.0.

**How it showed.** While the log was slow, a taker bought at 2,100, and an ask at 2,003 stayed open. A stop had been matched with that ask, and had expired before the log got to its fill.

**Cause and fix.** Those of [`unfillable_taker_hides_best_price`](unfillable_taker_hides_best_price.md). That fix does not ask why a fill is refused, and was made before this trigger was known.

**Test.** `expiring_taker_hides_best_price.py`.
