# A daemon lists a fill that a restore has undone

A model found it on real processes, in 0.5.0.

**How it showed.** Thirty blocks after the restore, `/balance` failed, but `/fills` had the lost purchase and was `up_to_date`.

**Cause, inferred.** That call asks only the desk, which is never told that the ledger has gone back.

**Fix.** The wallet's look at the ledger now tells the daemon's other reads. `/fills` fails as `/balance` does, and no list of orders is up to date.

**Test.** `tests/repro/daemon_keeps_undone_fill.py`.
