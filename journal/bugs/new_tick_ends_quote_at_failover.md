# After a new tick, a change of leader ends a quote

A model found it on real processes, in 0.5.0.

**How it showed.** A quote off the tick stood until its exchange's leader restarted, and then ended as `cancelled`.

**Cause, inferred.** The new leader judges the restated price as a new one, and the desk withdraws the quote when that is refused.

**Fix.** The book spares a `Set` that repeats the last accepted one, as a mandate's renewals do, and the first that a new leader gets for an older row. Wallets check new settings against the rules themselves.

**Test.** `tests/repro/new_tick_ends_quote_at_failover.py`. The book has `a_new_tick_spares_a_quote_until_it_moves`.
