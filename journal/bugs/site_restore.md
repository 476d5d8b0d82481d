# Restoring a site failed, or rewrote final blocks that an export still had

A model found it on real processes of 0.4.0.

**How it showed.** A ledger replica was backed up, then a sequencer, and every disk was lost. The restored sequencer had seen blocks that the restored ledger lacked, and the manual said that trading could not resume.
It did resume once the sequencers were emptied, on a second valid history with 363 final actions where an export had 671.

**Cause.** No command could load an export. And only a sequencer remembered what had been final, so a builder that survived went along with the shorter chain.

**Fix.** `veil ledger import` replays an export into a stopped replica, which may be empty. `veil_ledger::import` is the same as a library call. It builds on `Amendment`, which opens a member's directory, applies its log, and saves the changed state as a snapshot of a new reign.
Such a state agrees with no other member's, so the member answers no survey until the operator trusts its disk, and it takes that order only while all the others are empty. A stale replica with an old export therefore cannot overrule a working group.

A builder now stores the latest final block that it has seen, and does not work while the ledger lacks it. `cluster rebuild` asks the builders too, and its refusal names both ways on. The manual has the steps.

**Tests.** `crates/ledger/tests/loopback/import.rs`, and `tests/repro/site_restore.py`, which also takes `sequencer-first` and `give-up`.

**Cost.** A builder syncs one small file at each final block.

**A second fix.** If one builder objected and another had lost its disk, and the sequencers had gone back with the ledger, trading went on through the second. Each builder now reports its objection to the sequencers, which refuse trades while any does.
That gives a stolen builder no new power, as it could already stop trading by showing a batch that the log lacks. The test is `one_builder_that_saw_later_final_blocks_keeps_a_cluster_that_went_back_from_trading`.

**Still open.** Gateways and exchanges do not remember final blocks. So if the sequencers went back with the ledger, trades are taken for as long as no builder that saw the lost blocks is running.

| Option | Why not |
|---|---|
| Import through the log of a running ledger | A restored ledger makes its own blocks from its first second, and a block can be sixteen times the largest command |
| Undo such blocks during the import | They are final, and someone may have acted on them. The operator restores the backup again instead |
| A flag of `cluster rebuild` that gives final blocks up | Eras, builders' trees and gateways' receipts all assume that final batches only grow. Emptying those nodes is as explicit, and leaves none of them with the old history |
| Let a node that has seen more halt the ledger | One stolen node could then stop the chain |
