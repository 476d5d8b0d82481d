# A daemon refuses to spend a payment that it has just received

Two models found it independently. It is open.

**How it shows.** An order that needs a payment of the current block is refused for lack of funds. `tests/repro/daemon_refuses_paid_funds.py` and `paid_then_trade.py` show it.

**Cause.** A daemon looks for payments only at a new block or a full read.

**What would not do.** A draft had the wallet catch up before each order that seemed short of funds. It was dropped before it was run. The cost of a purchase at the market is not known outside the desk, so each would
have waited, and taken its slippage from a later price. It also missed quotes and batches.

**To try.** Give the desk the invoices' keys, and have it look them up before it turns an order away.
