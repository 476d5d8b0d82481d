# A refused `replace` ends the old order

A model found it on real processes, in 0.5.0.

**How it showed.** A post-only replacement was refused as `would_take`, and neither order was left.

**Cause, traced by reading.** The book checks a replacement only against listed orders. The crossing bid still waited in line, so the log ended the old row first.

**Fix.** The book declines a replacement that would end on meeting an order in line, and its desk tries again once that has been served. A replacement that opens and still ends at once is reported as `done`, with its cause.

**Test.** `tests/repro/refused_replace_ends_order.py` fails on 0.5.0. The book has `a_post_only_replacement_that_crosses_an_order_in_line_leaves_the_old_order`.
