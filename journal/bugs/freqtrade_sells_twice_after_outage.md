# Freqtrade sold twice when it placed a stop again below the market

A model found this in the fix of suspended stops, before its release. After a power cut and a fall in the price, freqtrade sold its position twice, the second time from its owner's coins.

**Cause.** Freqtrade counts on an exchange refusing a stop that the price has passed. It sent a `stopLossPrice`, which fires at once. In the same loop its strategy's exit failed to cancel that stop, only logged that, and sold again.

**Fix.** The example's settings make it send a `stopPrice`. One that is reached is refused, and freqtrade makes its emergency exit.

**Cost.** Each new stop reads the book first. That exit is a market order, so the stop's limit does not bound it. A copy of the old settings needs the new line.

**Not fixed.** By reading, a stop that fires between freqtrade's last look at it and its exit can still be sold twice, as freqtrade goes on after a failed cancel on any exchange.

**Test.** `tests/repro/freqtrade_sells_twice_after_outage.py`.
