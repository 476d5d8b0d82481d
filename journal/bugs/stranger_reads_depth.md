# A stranger with no funds reads the depth of a book

A model found it on real processes, in release 0.7.0.

**How it showed.** A false taker and a false post-only replacement, sent together, gave each hidden amount in about 40 round trips.

**Cause.** The book declined the replacement as `WouldTake` exactly if the false taker had left anything over.

**Fix.** That decline now goes by the best confirmed order, and reads no amount. The same bit also showed in the time of other free answers: the end of a post-only or killed order, anything in line behind a second false taker, and the answer to a `Set` of the prober's own quote. So an order that ends with no fill is closed only once it is confirmed, and a `Set`'s answer waits for every unconfirmed order that accepts the quote's price, matched or not. A stop that has just been triggered waits for its market's unconfirmed orders in the same way.

**What failed.** Matching early only against the first maker would have hidden deeper amounts from a quote's answer. But a false taker that holds up the line still showed in a quote on the other side.

**Cost.** An order that ends with no fill has its answer one round of the log later.

**Tests.** `stranger_reads_depth.py` and `no_free_answer_or_its_time_shows_what_a_false_taker_has_left`.
