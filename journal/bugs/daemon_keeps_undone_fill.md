# A daemon lists a fill that a restore has undone

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** Thirty blocks after the restore, `/balance` failed, but `/fills` had the lost purchase and was `up_to_date`.

**Cause, inferred.** That call asks only the desk, which is never told that the ledger has gone back.

**Test.** `tests/repro/daemon_keeps_undone_fill.py`, which is expected to fail.
