# Another device's fills lack their order once many orders have traded

A model saw it twice on real processes, under a daemon's load. A second folder's `history` had no `order` on 12 and on 485 fills, and dated two of them 4 s early. Balances and the daemons' records were right.

**Cause.** By reading, `absorb_others` asks an exchange for no more than 1,024 ended orders, in the order of their ids. The rows that lacked one had the highest ids.

**Open.** No fix was built, and there is no test. Lifting the limit alone would make `history` take quadratic time on a maker's phrase. Each page would have to be joined to the fills and then dropped.
