# A ledger whose disks were all unmounted began the chain again

**Found by.** A model, by reading. Another reproduced it on real processes.

**How it showed.** Replicas that started on empty directories made a new block 1, and took transactions on that chain.

**Cause.** Nothing outside the data told a later start from the first.

**Fix.** A ledger replica that has caught up makes the file `founded` in its folder. With that file, it joins a group that has no entry only if the operator has run `trust-disk`.

**Tests.** `tests/repro/unmounted_ledger_founds_chain.py`, and one in `crates/replication/tests/group/resizing.rs`.

**Cost.** Starting a chain again in its old folders takes one more command.

**What remains.** Folders that all go back whole to before their first start still look new. The mark [came too late](unmarked_member_founds_again.md) at first, and [sequencers had none](unmounted_sequencers_start_log.md).
