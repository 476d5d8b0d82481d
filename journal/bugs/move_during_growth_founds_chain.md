# Moving a lone ledger replica while newcomers copied it founded a new chain

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** Two replicas were still receiving the snapshot of a lone ledger when `cluster replace` moved the first. The three machines then began the chain again, and final funds were gone.

**Cause.** A member that awaited its data reported itself as never used, and a group in which all said so was taken for a new one. The command also skipped its checks unless some member had moved before.

**Fix.** There are three parts.

- An empty member that has heard of any entry reports itself as lost. After a restart, a stored promise with no seat shows that.
- Empty members found no group if one has moved, or is still being added or removed. That covers a founder that starts before its disk is mounted. `trust-disk` on one of them is the order to found it all the same, and `cluster rebuild --yes` gives that order to sequencers.
- `cluster replace` always requires the other voters to be ready if the moving one works. If it does not, some added member must have data.

**Tests.** The script, two tests in `crates/replication/tests/group/resizing.rs`, and the model of resizing, which tries empty disks at every step of a change.

**Cost.** A group in which a replica was moved before the first start needs `trust-disk` once. Moving a dead replica takes 2 s longer.

**What remains.** A group that knows of no such change still takes all-empty disks for a first start. So does a founder that no newcomer has called yet.
