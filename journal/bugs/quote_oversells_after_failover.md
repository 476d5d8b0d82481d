# A quote that was set to 1 ETH sold 11 after the sequencers' leader hung

A model found it on real processes, in 0.5.0.

**How it showed.** A purchase of the whole old ask was matched and never logged, and the new setting then sold that amount too.

**Cause.** It is that of [a quote that trades over its amount](quote_trades_over_its_amount.md). The desk also kept the exchange's count after its term had ended.

**Fix.** Beside that fix, the desk lowers the count to its own checked fills when it loses a leader.

**Test.** `tests/repro/quote_oversells_after_failover.py`.

**Cost.** A fill at an unchanged price may count against a setting whose first answer was lost, so that setting leaves less open.
