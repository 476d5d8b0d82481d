# A late cancel of all ended orders that were placed long after it

A model found this bug on real processes. It is fixed, and came with [late sweeps](../late-sweeps.md). The script passed on release 0.6.0.

**What happens.** A cancel of all ends as `unknown` in an outage, and only one exchange hears it. That exchange hangs, and the other nodes come back.
The owner cancels all from another folder, which is `done`, and places new orders at another exchange. They end when the first exchange returns, and nothing bounds that delay.

**Cause.** The log took a named sweep however late it came, and covered every row that it had then. A member drops a sweep only after it has itself followed the log for a minute or two, which a member that hangs has not.

**Fix.** A sweep is dated when its owner asks, and the log refuses a late one that would end a later order. [The design's entry](../late-sweeps.md#sparing-later-orders) has the options.

**Test.** `tests/repro/late_cancel_all_ends_later_order.py`.
