# A recovery of the ledger rebuilt the sequencers unannounced

**Found by.** A model that did not write the code.

**How it showed.** The dry run spoke only of blocks. With `--yes`, a sequencer that ran on an old copy by mistake was rebuilt, and a receipt on its latest disk broke.

**Cause.** Every confirmed run ended with a confirmed rebuild.

**Fix.** The plan allows a rebuild only if `--keep` names a sequencer or all are empty, and the dry run then says what that gives up. Otherwise the command fails, and names `cluster rebuild`.

**Cost.** One more command in that case.

**Tests.** `recover_rebuilds_unannounced.py` and `a_recovery_of_the_ledger_rebuilds_only_empty_sequencers_and_says_so`.
