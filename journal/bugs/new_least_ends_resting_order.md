# A new least value ends a resting order

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** `operator market --least` ended a partly filled ask as `too_small`, although its help says that resting orders stay.

**Cause, inferred.** The book judges every listed order under the new rules, and spares only those that have never traded.

**Test.** `tests/repro/new_least_ends_resting_order.py`, which is expected to fail.
