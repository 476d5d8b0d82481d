# Resuming orders fired a stop

A model found this on real processes. After a power cut, `operator orders resume` made a stop at 1,900 sell at 1,500. A quote was back at 2,000 just afterwards.

**Cause.** Makers got a second from the start of the term to state their quotes. A desk states no suspended quote, so that second was over before it could.

**Fix.** Each resumed quote leaves an [absence](../absences.md) until it is stated. So does a quote that was refused during a halt, when that halt is lifted.

**Test.** `resume_fires_stops.py` and `takers_and_stops_wait_for_an_order_that_is_briefly_away`.

**Cost.** Takers wait until the desks have noticed the resume, and for four seconds at most.
