# The web page called moved replicas down

Found by a model, testing the released code on real processes.

**How it showed.** After `cluster replace`, a running gateway's page still showed the moved replicas as down.

**Cause.** The page dialled each configured address alone, so nobody could tell it of a move.

**Fix.** It follows each group's directory, as other clients do.

**Tests.** `tests/repro/page_misses_moves.py`.

**Cost.** One more idle stream from each gateway to each kind of group.
