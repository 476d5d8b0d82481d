# A ledger replica could tell which batches held a wallet's trades

**Found by.** A model. Its test saw exactly the two batches of six that were one wallet's.

**Cause.** Gateways and sequencers fetched those batches by number, just after the wallet had named its account to the replica.

**Fix.** Builders keep their own copy of the final batches. [That entry](../operators-own-history.md) has the options and their costs.

**Open.** A builder that is short of disk shows a replica a range of 256 batches. To hide what it lacks from replicas that may compare notes, it would have to read the whole chain for each look-up. Decoy windows are told apart once a look-up
is repeated, and refusing would leave resends unknown. `a_short_disk_does_not_show_the_ledger_which_window_is_wanted` in `veil-builder` is expected to fail.
