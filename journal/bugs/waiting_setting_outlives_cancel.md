# A cancel of all misses a call that waits behind its daemon's own cancel

A model found it on real processes, in 0.7.0.

**How it showed.** A distant bot cancelled all in one market and set a quote in another. A phone's cancel of all was `done`, and the quote then sold 1 ETH.

**Cause.** The desk raised each call's date to the time of its own latest sweep, in any market, and so past the phone's.

**Fix.** Only a sweep of the order's market raises the date. It does not do so if the desk has heard of another device's sweep since the call, or has lost its exchange's stream meanwhile. The log then refuses the ticket. [The design](../dates-of-calls.md) has the options.

**Cost.** An order that is sent right behind its own daemon's cancel of all is refused as cancelled if the exchange's leader changes before the verdict.

**What is left.** The log tells only the sender of a sweep. So a desk does not hear of a timer, or of a sweep that went through a gateway or another exchange. One that comes between a call and the desk's own sweep of the same market is still passed. The log would have to keep the sweep before the latest, which needs a format level.

**Test.** `tests/repro/waiting_setting_outlives_cancel.py`. The simulator's `a_sweep_stops_a_setting_that_waits_behind_its_own_desks_sweep` also plays the same market, all markets and a cut link.
