# A refused `replace` ends the old order

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A post-only replacement was refused as `would_take`, and neither order was left.

**Cause, traced by reading.** The book checks a replacement only against listed orders. The crossing bid still waited in line, so the log ended the old row first.

**Test.** `tests/repro/refused_replace_ends_order.py` fails on 0.5.0. It now passes, probably only because the book declines a replacement while a waiting taker wants the old order. The cause is unchanged.
