# A crash during a `replace` loses both orders

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A daemon died just after it had sent a replacement that crossed a bid. After a look-up, the repeat was refused, and the old order had ended.

**Cause, traced by reading.** The new row had no fees, so it replaced the old one and then ended as `would_take`. The repeat reports that as a refusal.

**Test.** `tests/repro/crashed_replace_loses_order.py`, which is expected to fail.
