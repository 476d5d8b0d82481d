# A CCXT trigger order traded at once

A model found it on real processes, in 0.5.0.

**How it showed.** With the bid at 2000, a sale with a trigger of 2200 sold at 2000.

**Cause.** In CCXT a trigger waits for a move from either side. The client made each one a stop loss.

**Fix.** A `triggerPrice` or `stopPrice` that the market has reached raises `OrderImmediatelyFillable`, unless the call is a repeat. A `stopLossPrice` names its direction, and fires as before.

**Test.** `tests/repro/ccxt_trigger_trades_at_once.py`. `test_blocking.py` covers the repeat.

**Cost.** Such an order reads the book first. An empty book shows no direction, so the order is then a stop loss.
