# Another device's hard cancel of one order can be refused

A model found it on real processes at 6509d22. It was refused in 2 of 8 tries while takers filled the order, on a rerun after a gateway's outage, and for a daemon's open quote. The order was off its book each time.

**Cause.** Only a link with the order's tag [proves its note](hard_cancel_trusts_note.md). A fill moves that link on, and a run that is interrupted does not save it. With another order open, the wallet then cannot tell which note to spend, and says so.

**Open.** No fix was built, and there is no test. The folder that placed the order can cancel it, and so can `cancel --all --hard`.

**Since the order table.** The log's answer to a cancel names the order's final note. `tests/repro/hard_cancel_under_takers.py` plays all three cases.
