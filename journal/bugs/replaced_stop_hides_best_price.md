# A stop that is being replaced reserves the best ask

A model found it on real processes, in release 0.7.0.

**How it showed.** A taker bought at 2,100 while an ask at 2,003 stayed open, just after a stop's owner had replaced it.

**Cause.** The book triggered and matched the old stop, although its replacement was ahead of that match in the log.

**Fix.** An order with a replacement in flight is neither triggered nor matched. While one that is in line waits for that verdict, a further replacement is declined, so its owner cannot hold up the line.

**Tests.** `replaced_stop_hides_best_price.py`, `a_stop_that_is_being_replaced_reserves_nothing` and `false_replacements_of_a_taker_hold_up_the_line_for_one_verdict`.
