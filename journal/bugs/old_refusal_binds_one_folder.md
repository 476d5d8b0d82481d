# A refusal by 0.5.0 binds only its own folder

A model found it on real processes, as a gap in [an earlier fix](refused_withdrawal_paid_by_standby.md). Open, and no fix has been tried.

**How it showed.** After the upgrade, a withdrawal was refused again in its folder, and then done in another.

**Cause, traced by reading.** The wallet takes every saved refusal for barred, but 0.5.0 made no bars.

**Test.** `tests/repro/old_refusal_binds_one_folder.py`, which is expected to fail.
