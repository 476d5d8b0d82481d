# A new leader traded past quotes whose makers were slow

A model found this on real processes. In two of five runs under faults, takers traded past confirmed quotes with better prices. In the run that was examined, a sequencer had been paused for 1.6 s. It was also a known issue that a change of leader could fire a stop.

**Cause.** A new term gave makers 100 ms before it matched takers, and a second before it triggered stops, whether or not they had answered. A leader whose stream to the sequencers breaks also starts a new term. That fits the examined run, which was not played again.

**Fix.** Each inherited quote leaves an [absence](../absences.md) at its signed limit, and each guarded order at its price. The wait ends when those orders are stated or have ended, or after four seconds. A quote that is stated later than that ends, unless its delegate states it.

**Test.** `failover_passes_slow_maker.py`, `takers_and_stops_wait_for_an_order_that_is_briefly_away` and `a_quote_that_is_stated_too_late_ends_unless_it_is_a_mandate`.

**Cost.** One dead maker or unused mandate keeps its market's takers waiting for four seconds in each new term. A maker that is silent for that long loses its quotes.
