# A refusal by 0.5.0 binds only its own folder

A model found it on real processes, as a gap in [an earlier fix](refused_withdrawal_paid_by_standby.md).

**How it showed.** After the upgrade, a withdrawal was refused again in its folder, and then done in another.

**Cause, traced by reading.** The wallet takes every saved refusal for barred, but 0.5.0 made no bars.

**Fix.** A rerun binds a saved refusal anew before it repeats it. If another folder has paid the request by then, the rerun says `done`.

**Cost.** Repeating a refusal now needs the ledger, and the operator too unless the folder has the bar's receipt. An old refusal binds other folders only from its first rerun on, as barring all of them at the upgrade would spend fees unasked.

**What no fix can reach.** A refusal by 0.5.0 sent nothing. Until its folder runs again, the ledger, the operator and every other folder are just as they would be if the id had never been tried, and then it must be paid.
A payment of 0.5.0 that is still on its way is as invisible. Only a spend of its note or nonce stops it, and a folder of 0.5.0 can sign on another note after any such spend, as it looks for no earmark.

**Test.** `tests/repro/old_refusal_binds_one_folder.py`.
