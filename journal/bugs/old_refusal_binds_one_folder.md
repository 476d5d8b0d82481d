# A refusal by 0.5.0 binds only its own folder

A model found it on real processes, as a gap in [an earlier fix](refused_withdrawal_paid_by_standby.md).

**How it showed.** After the upgrade, a withdrawal was refused again in its folder, and then done in another.

**Cause, traced by reading.** The wallet takes every saved refusal for barred, but 0.5.0 made no bars.

**Fix.** A rerun binds a saved refusal anew before it repeats it. If another folder has paid the request by then, the rerun says `done`.

That left a refusal unbound until its rerun, on the grounds that bars cost fees. [A reviewer](../changed-tests-after-0.5.0.md) rejected that argument.
An upgraded folder now enters each saved refusal in [its register](rebuild_frees_refused_ids.md) when it first catches up, which needs no funds.

**Cost.** Repeating a refusal now needs the ledger, and the operator too unless the folder has the bar's receipt. The first command after the upgrade reads every request's file, and makes a few calls for each refusal.

**What no fix can reach.** A refusal by 0.5.0 sent nothing. Until its folder runs this release, the ledger, the operator and every other folder are just as they would be if the id had never been tried, and then it must be paid.
A folder that still runs 0.5.0 reads no bar.

**Tests.** `tests/repro/old_refusal_binds_one_folder.py`. Bars are [no longer made](../failed-payments.md), so it now checks those of 0.6.0.
