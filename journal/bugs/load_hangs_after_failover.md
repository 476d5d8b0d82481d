# The load tool hung after a failover, and misnamed what it saw

A model found it.

**How it showed.** After an exchange's leader died, hundreds of trades had no answer for five minutes. They were then counted as refused, for "the operator's receipt was not valid". No broken promise was printed until the summary.

**Cause.** The tool dropped a desk's request while four questions were out, and [repeated look-ups](missed_fill_hides_later_fills.md) kept that many out. So the list that a search begins with was never sent. The queue for the gateways had no bound either.

**Fix.** Look-ups no longer count against requests, a list is never dropped, and a question leaves the queue after 3 s. A trade that has a receipt counts as receipted, whatever else is wrong with it.
Each line of progress names the broken promises, and its count of final trades no longer stops at the first open one.

**Test.** `load_hangs_after_failover.py`. The lines of progress have no test of their own.

**Cost.** None.
