# A cancel of all misses the calls of a daemon that has yet to hear the log

A model found it on real processes, in 0.7.0.

**How it showed.** An order waited at a daemon that had started with no link. A phone's cancel of all was `done`, and the order then sold 1 ETH.

**Cause.** The desk dated such a call by the first moment that it heard, which was after the cancel.

**Fix.** It dates the call by its arrival, with an upper bound on the log's clock that a read gives. [The design](../dates-of-calls.md) has the options.

**Cost.** A call from before the first answer waits for one read. An order with a dated request id waited for that read already.

**What is left.** The date is late by the time that the read takes to reach the log, and by 250 ms at most.

**Test.** `tests/repro/started_daemon_passes_cancel.py`. The simulator has `a_sweep_stops_a_call_whose_desk_has_yet_to_hear_the_log`, and `a_sweep_stops_no_call_that_a_new_start_gets_after_it` for the opposite error.
