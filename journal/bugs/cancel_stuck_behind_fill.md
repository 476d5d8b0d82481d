# One fill under way blocked the cancelling of other quotes

Found by a model, testing the released code on real processes.

**How it showed.** With the operator down, a cancel of bid and ask gave 503, and the bid later bought 1 ETH.

**Cause.** A call settled all its doubted names first, and the ask's report waited for the operator. Each block queued one more attempt.

**Fix.** Cancels are sent before anything else. If a name cannot be settled, the call takes its other old quotes off the book too, and is `unknown`. At most one attempt waits for each name.

**Tests.** `tests/repro/cancel_stuck_behind_fill.py`.

**Cost.** A cancel by name is usually sent twice. Its answer still waits for a fill that is under way.

**Since the order table.** An exchange calls no gateway. `tests/repro/cancel_stuck_behind_fill.py` pauses the sequencers, and kills the daemon so that only the exchange remembers the cancel.
