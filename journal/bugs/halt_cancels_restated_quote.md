# A change of leader during a halt cancelled the market's quotes

The cluster test `the_operator_sets_a_markets_rules_and_halts_it` found it, and covers it. No release had it.

**Cause.** The desk states each quote again to a new leader. In a halt that is refused, and the desk cancelled any quote whose `Set` was refused.

**Fix.** A quote whose call was already `done` stays `off_book` on that refusal, and the desk keeps stating it, once a second in the end. A new setting is still refused.

**Weighed and dropped.** The book could accept a `Set` in a halt. But a new leader cannot tell an old price from a new one, so makers could then move during a halt.
