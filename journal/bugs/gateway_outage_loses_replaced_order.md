# A gateway's restart during a `replace` lost the order

A model found it on real processes.

**How it showed.** The old note was merged, the gateway went down, and the exchange put the new order off. The command was `refused` for good, and neither order was left.

**Cause.** Putting the old order back needs the gateway too, and that failure was ignored.

**Fix.** If the old order cannot be put back for a cause that passes, the outcome is `unknown`. A rerun places the new one.

**Test.** `tests/repro/gateway_outage_loses_replaced_order.py`.

**Cost.** None.

**Open.** If the market is halted at that moment, the exchange rejects both the new order and the old one's renewal, so neither is left. `tests/repro/halt_loses_replaced_order.py` is expected to fail.
Letting that renewal through changes how the exchange's log replays. Saying `unknown` would help only if the halt ended before the next run.

**Since the order table.** A replacement and its move are one command of the log, which takes both or neither. `tests/repro/gateway_outage_loses_replaced_order.py` kills the gateway while that is on its way. `tests/repro/halt_loses_replaced_order.py` is no longer expected to fail.
