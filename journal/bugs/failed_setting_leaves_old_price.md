# A quote's move that fails in an outage leaves the old price

A model found it on real processes, in 0.7.0.

**How it showed.** A move from 2,000 to 2,100 failed at its deadline. After the outage the daemon stated 2,000 again, and sold there.

**Cause.** Only a decided setting put its deadline on its quote. With the log's clock unknown, the call was never decided.

**Fix.** At its deadline such a call is decided, with each setting as failed. That ends the old quotes, and stops any earlier call that still waits. A setting that is turned away for a failed disk, or for too many calls, ends its quote too.

**Cost.** While the old quote's end is unconfirmed, the setting is `unknown`, where it was `failed`. A repeat gives the failure.

**What is left.** A daemon that reaches neither its exchange nor a gateway cannot take a price back. Only cancel on disconnect covers that.

**Test.** `tests/repro/failed_setting_leaves_old_price.py`. The simulator has `a_setting_that_is_never_decided_ends_its_quote`.
