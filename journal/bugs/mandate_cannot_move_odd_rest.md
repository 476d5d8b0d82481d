# A mandate cannot be moved with the amount that it has left

A model found it on real processes, in changes that had not been released. It broke D3.

**How it showed.** With a lot of 0.1 ETH, `quote` printed 0.75 as open. It refused a line with that amount, and took the price away.

**Cause.** `Delegate::set` checks the lot even for an amount that is all that is left.

**Fix.** The lot does not bind an amount that is all that the mandate has left.

**Tests.** `tests/repro/mandate_cannot_move_odd_rest.py`.
