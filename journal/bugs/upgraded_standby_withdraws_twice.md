# A withdrawal that 0.5.0 left unknown is still paid twice

A model found it on real processes, as a gap in [an earlier fix](standby_withdraws_twice.md). Open, and no fix has been tried.

**How it showed.** Both folders were upgraded, and the second repeated the id. The first then ran `balance`, and the payee had 200 USDC for 100.

**Cause, traced by reading.** The saved withdrawal spends no earmark, and the wallet sends it again without looking for its id.

**Test.** `tests/repro/upgraded_standby_withdraws_twice.py`, which is expected to fail.
