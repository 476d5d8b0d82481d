# A daemon refuses to spend a payment that it has just received

Two models found it independently.

**How it shows.** An order that needs a payment of the current block is refused for lack of funds. `tests/repro/daemon_refuses_paid_funds.py` shows it.

**Cause.** A daemon looks for payments only at a new block or a full read.

**What would not do.** A draft had the wallet catch up before each order that seemed short of funds. It was dropped before it was run. The cost of a purchase at the market is not known outside the desk, so each would
have waited, and taken its slippage from a later price. It also missed quotes and batches.

**Fix.** The wallet tells the desk whether it has an open invoice. If so, a daemon's desk holds a call that lacks funds until the wallet has caught up once more. It still judges the call as of its arrival, so its slippage does not change.

**Cost.** While an invoice is open, a refusal for lack of funds takes one catch-up longer, and so does a sale of `all`. A setting waits for at most a second.
