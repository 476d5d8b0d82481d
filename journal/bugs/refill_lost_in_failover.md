# A quote whose fourth fill fell into a change of leader was not put back

A model found it on real processes at 6509d22. A quote of 10 ETH ended after 0.04, though the daemon heard of that within half a second.

**Cause.** Only the event of an end started a refill, and not the same report in an answer.

**Fix.** Both take one path. The 2 s that a quote may be off the book count from the last answer before the break.

**Test.** `tests/repro/refill_lost_in_failover.py`.

**Cost.** None.

**Since the order table.** A quote fills many times on one signature, and nothing is put back. `tests/repro/refill_lost_in_failover.py` checks that exactly the rest trades under the next leader.
