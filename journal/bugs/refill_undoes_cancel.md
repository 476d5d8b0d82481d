# The daemon put a quote back after `cancel --all`

Found by a model, testing the released code on real processes.

**How it showed.** `cancel --all` was done while takers filled a quote, and 3 s later the quote sold 0.5 ETH.

**Cause.** After each fourth fill the quote is off the book until the daemon places its rest. A cancel in that gap found nothing, and the daemon never heard of it.

**Fix.** A cancel of all is now a fence at the exchange: see [sweeps](../sweeps.md). Refills, renewals and replacements are sent as of the call that they come from.

**Tests.** `tests/repro/refill_undoes_cancel.py` and `a_cancel_that_finds_nothing_still_bars_what_is_on_its_way_in_its_market`.

**Cost.** The exchange's log and book have version 4, and its messages one more field.

**Left.** Another device that cancels one quote by its id, just as the daemon puts its rest back under a new id, does not stop the rest.
