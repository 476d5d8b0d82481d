# A ledger replica serves cold parts of a history that was given up

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A replica returned after `trust-disk` on an older copy. Once it led, one deposit made the sequencers refuse all trades.

**Cause, traced by reading.** Discarding its state leaves the links to its cold parts, and reads prefer a link. The links were seen. That the sequencers got old inbox entries through them is inferred.

**Test.** `tests/repro/given_up_cold_parts_served.py`, which is expected to fail.
