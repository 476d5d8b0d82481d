# With no gateway, a ladder of quotes fails and blocks other orders

A model found it on real processes, in 0.7.0.

**How it showed.** Twenty quotes in one call were all refused after 7.5 s, and an immediate sale beside them missed its deadline.

**Cause.** The desk first halves its source note through a gateway. That held the note for 4 s, and was then started again.

**Fix.** Such a split waits for 500 ms and four of the desk's latest round trips. After one has had no answer, orders take their own splits along until a gateway answers again. A fixed 500 ms would have turned the splits off on every slow link.

**Cost.** With no gateway, a ladder opens one quote in each round trip.

**Test.** `tests/repro/ladder_waits_for_dead_gateway.py`. The simulator has `a_ladder_of_quotes_and_a_sale_beside_it_need_no_gateway`.
