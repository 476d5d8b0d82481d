# Freqtrade was stuck with dust

A model found this in 0.7.0. A sale met two bids, and was filled with 0.00000004 ETH left. Freqtrade tried to sell that for ever.

**Cause.** The last fill is cut to a size with a whole value, and freqtrade closes a trade only if `filled` is its amount.

**Fix.** A filled sale shows its whole amount as `filled`, which overstates it by at most a thousandth. `info` and the trades stay exact.

A coarser `precision` was rejected, by reading. The step whose value is whole depends on the price, so it changes under an open trade, and is 1,000 tokens at a price of 10 without decimals. An odd counterparty still leaves a rest below the step. Freqtrade then keeps its trade's old amount, and would sell all of it again.

**Test.** `tests/repro/freqtrade_stuck_with_rest.py`.
