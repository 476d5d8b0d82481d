# After a freeze, `cancel --hard` stays `unknown`

A model saw it once under load.

**How it showed.** Every rerun said that no note had been spent yet, although the freeze had ended the order.

**Cause.** The command took the freeze for a failure to catch up. A daemon's desk tried to spend the order's note, which nothing can do after a freeze. A cancel of all also waited for the sequencers.

**Fix.** Once the ledger has told the desk of a freeze, a cancel needs neither a move nor a sweep.

**Test.** `tests/repro/frozen_hard_cancel_unknown.py`.
