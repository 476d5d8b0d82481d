# A frozen tab stopped the tab that had the wallet

A model found this in 0.7.0. With a second tab frozen, the first showed no new balances, and could not be unlocked after a reload.

**Cause.** All tabs took turns at reading through locks. A tab also watched for the wallet's end by waiting for the wallet's own lock, which it then got and kept while frozen.

**Fix.** Tabs take turns only over HTTP, where they share six connections, so the page of `veil wallet app` can still wait for a frozen tab. Each worker holds a lock with a name of its own for the others to watch.

**Test.** `tests/repro/frozen_tab_stops_other_tab.py`.
