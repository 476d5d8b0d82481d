# A crash during a `replace` loses both orders

A model found it on real processes, in 0.5.0.

**How it showed.** A daemon died just after it had sent a replacement that crossed a bid. After a look-up, the repeat was refused, and the old order had ended.

**Cause, traced by reading.** The new row had no fees, so it replaced the old one and then ended as `would_take`. The repeat reports that as a refusal.

**Fix.** A replacement whose row has opened is now `done`, with the new order as it has ended. So `refused` always means that the old order stays.

**The second fix.** The trader still had neither order after this crash. The exchange now declines a replacement with no fees that would take, so the old order stays. The desk signs it again with fees, still as a replacement.
So a crash at any step leaves the old order, or the new one with its fees. Signing the rest at the repeat was dropped, as it could get round a cancel of all that came meanwhile.

**Cost.** A wallet of 0.5.0 takes that decline for a refusal, as `would_take`, and keeps its old order. An exchange of 0.5.0 behaves as before.

**Tests.** `tests/repro/crashed_replace_loses_order.py`, and `a_crash_during_a_replacement_that_crosses_leaves_the_old_order_or_trades_the_new_one`.
