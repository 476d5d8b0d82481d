# Unreleased changes kept the data of beddc04 from opening

**Found by.** Two models, one by reading and one on the real programs.

**How it showed.** After the upgrade, ledger replicas called their snapshots damaged, sequencers exited, and wallets refused their folders.

**Cause.** The layouts of the charter, the sequencers' state, the exchange's log and a wallet's state had changed with no new version. No test saw it, as the newest fixture had been written by the changed code.

**Fix.** A charter under the third rules has its old encoding again, and the other formats have new versions with migrations. See [the fourth rules](../fourth-rules.md).

**Tests.** The fixtures `beddc04` and `beddc04-upgraded`, which that commit's program wrote, and `upgrade_from_beddc04.py`, which needs that program.

**Cost.** None.
