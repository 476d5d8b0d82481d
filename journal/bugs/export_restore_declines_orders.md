# A restore with an export left the sixth rules at format level 1

A model found it while it tried to break the sixth rules, before they were released. The exchanges then declined every order.

**Cause.** The level is no part of any block. So the export brought the decree of the rules, and the backup the level from before it.

**Fix.** The ledger's leader raises the level to what its chain's rules need, as it does to that of a new cluster. It costs nothing.

**Test.** `tests/repro/export_restore_declines_orders.py`.
