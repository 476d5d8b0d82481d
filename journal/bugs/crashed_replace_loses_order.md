# A crash during a `replace` loses both orders

A model found it on real processes, in 0.5.0.

**How it showed.** A daemon died just after it had sent a replacement that crossed a bid. After a look-up, the repeat was refused, and the old order had ended.

**Cause, traced by reading.** The new row had no fees, so it replaced the old one and then ended as `would_take`. The repeat reports that as a refusal.

**Fix.** A replacement whose row has opened is now `done`, with the new order as it has ended. So `refused` always means that the old order stays.

**What is left.** The trader still has neither order after this crash. Signing the rest at the repeat could get round a cancel of all that came meanwhile, as the log remembers those for only a minute.

**Test.** `tests/repro/crashed_replace_loses_order.py`.
