# A small cut of the fee blocks open offers

A model found it on real processes, in 0.5.0.

**How it showed.** After a fall from 0.0008 to 0.0007, three tries to take an offer were refused, and each paid for a move.

**Cause, traced by reading.** The gateway guesses an action's fee from its halves, and the taker's half is the same under both fees.

**Fix.** The gateway takes an acceptance that suits both fees under the present one. Under the old fee the same bytes are another action, which may have a receipt. So it asks the leader about both, and refuses only if both are refused. Asking only about the present one would have called a settled swap refused.

**Test.** `tests/repro/small_fee_cut_blocks_offers.py`.
