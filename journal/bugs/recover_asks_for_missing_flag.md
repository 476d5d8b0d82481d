# `recover --hosts` asked for an option that it does not have

**Found by.** A model that did not write the code.

**How it showed.** With a replica that had once moved and now ran empty, it said to add `--without`.

**Cause.** Only silent replicas were passed to `replace` as lost.

**Fix.** Every replica without data is.

**Cost.** None.

**Tests.** `recover_asks_for_missing_flag.py`.
