# A late cancel of all ends orders that were placed long after it

A model found this bug on real processes. It is open, and came with [late sweeps](../late-sweeps.md). The script passes on release 0.6.0.

**What happens.** A cancel of all ends as `unknown` in an outage, and only one exchange hears it. That exchange hangs, and the other nodes come back.
The owner cancels all from another folder, which is `done`, and places new orders at another exchange. They end when the first exchange returns, and nothing bounds that delay.

**Cause.** The log takes a named sweep however late it comes, and covers every row that it has then. A member drops a sweep only after it has itself followed the log for a minute or two, which a member that hangs has not.

**What is left to try.** Neither idea was built.

- The log could refuse a late sweep from an exchange that it has run without for some seconds. That bounds the delay, but the exchange would then end only the orders that the folder knew, unless it dropped the sweep whole.
- The log could refuse a late sweep if it has taken another that covers it since that exchange's last term. It would have to remember each trader's last sweep.

**Test.** `tests/repro/late_cancel_all_ends_later_order.py`, which is expected to fail.
