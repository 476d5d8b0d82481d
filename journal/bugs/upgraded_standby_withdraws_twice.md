# A withdrawal that 0.5.0 left unknown is still paid twice

A model found it on real processes, as a gap in [an earlier fix](standby_withdraws_twice.md).

**How it showed.** Both folders were upgraded, and the second repeated the id. The first then ran `balance`, and the payee had 200 USDC for 100.

**Cause, traced by reading.** The saved withdrawal spends no earmark, and the wallet sends it again without looking for its id.

**Fix.** A saved withdrawal that spends no earmark is never sent again. The wallet only looks for its receipt, and a rerun spends its note before it pays anew. A saved transfer or deposit is entered in its register before it is sent again, and is given up if the register says otherwise.

**Cost.** Such a rerun pays for two more moves. A message of 0.5.0 that is still on its way has [a fix of its own](old_withdrawal_arrives_late.md).

**Test.** `tests/repro/upgraded_standby_withdraws_twice.py`. `upgraded_standby_transfers_twice.py` shows the same for a transfer.
