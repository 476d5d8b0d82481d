# A small cut of the fee blocks open offers

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** After a fall from 0.0008 to 0.0007, three tries to take an offer were refused, and each paid for a move.

**Cause, traced by reading.** The gateway guesses an action's fee from its halves, and the taker's half is the same under both fees.

**Test.** `tests/repro/small_fee_cut_blocks_offers.py`, which is expected to fail.
