# A new least value ends a resting order

A model found it on real processes, in 0.5.0.

**How it showed.** `operator market --least` ended a partly filled ask as `too_small`, although its help says that resting orders stay.

**Cause, inferred.** The book judges every listed order under the new rules, and spares only those that have never traded.

**Fix.** The least value ends an order only after a fill that came under it.

**Test.** `tests/repro/new_least_ends_resting_order.py`. The book has `a_new_least_value_ends_an_order_only_at_its_next_fill`.
