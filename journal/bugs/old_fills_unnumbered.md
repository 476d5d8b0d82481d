# After an upgrade from 0.3.0, `/fills` lacked the earlier fills

A model found it while it checked the release.

**How it showed.** A quote filled and settled under 0.3.0. After the upgrade, the fill was in the history, and had no number in `/fills`.

**Cause.** The upgrade numbers the trades whose entries say that they filled an order. Releases before the fourth rules saved a fill just as they saved a direct swap.

**A wrong guess.** We first believed that 0.3.0 did not mark the legs of quotes, so that nothing could tell the two apart. It did mark them, in the salt that the ledger keeps. Only the wallet's folder lacks that.

**Fix.** If the history has such trades, the upgrade scans the ledger again as a restore does, and reads their marks. Fetching only their batches would be quicker, but would tell a replica when the wallet traded.
A trade from before the last numbered fill gets no number, because a bot would take it for a new one.

**Test.** `tests/repro/upgrade_by_the_changelog.py` from 0.3.0, which fails without the fix.

**Cost.** The first command in such a folder takes as long as a restore.
