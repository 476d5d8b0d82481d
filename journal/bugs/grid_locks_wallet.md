# 81 small orders locked a whole wallet

A model found it on real processes, in 0.4.0.

**How it showed.** The last one that was taken held all the funds, and ended at its first fill.

**Cause.** Each order set aside the fees of up to 256 links.

**Fix.** Takers pay the whole fee, so a resting order holds none.

**Test.** `tests/repro/grid_locks_wallet.py`.
