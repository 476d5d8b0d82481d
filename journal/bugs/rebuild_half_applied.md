# A restart soon after a rebuild counted sound sequencers as lost

Found by a model, testing the fix for [backup_undoes_rebuild](backup_undoes_rebuild.md) on real processes.

**How it showed.** The leader had rebuilt and gave receipts, while the followers still read the ledger. After a power cut all three waited for `trust_disk`. The followers had also said that they were ready.

**Cause.** The era was written only after the ledger had been read.

**Fix.** It is written as soon as the order is applied, and the ledger is read afterwards. A sequencer with no state loaded is not ready, and says so.

**Tests.** `a_rebuild_begins_its_era_before_it_reads_the_ledger`, and `tests/repro/rebuild_half_applied.py`.

A stop between the leader's applying the order and a follower's has [a fix of its own](power_cut_as_rebuild_begins.md).

**Not chosen.** Writing the era when the order is logged would raise it for an order that is never committed. Looking for the order's position in the log fails because terms start again with empty disks.
