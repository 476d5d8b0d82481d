# A leading sequencer that alone had lost a link kept the lead

Found by a model, testing the released code on real processes.

**How it showed.** Cut off from the builders, the ledger or the gateways, it refused every trade and let receipts run late, while both followers had their links.

**Cause.** Only disk, memory and keys counted as fitness to lead.

**Fix.** Every sequencer watches those three links (`crates/sequencer/src/links.rs`), and every member of an exchange its link to the gateways. They count under [the one rule](../fitness.md). Builders also go on posting while the sequencers have no leader (`crates/builder/src/mandate.rs`).

**Tests.** `tests/repro/sequencer_leader_cut_off.py`, also with `ledger`, `settles_without_leader.py`, also with `all`, `the_lead_goes_to_the_member_that_lacks_the_least`, and the tests in `mandate.rs`.

**Cost.** One status call a second from each member. The hand-over comes 3 to 9 s after the cut. A builder that is cut off from every sequencer may post the batches that it holds beside its successor, and pay for their proofs twice. Sequencers that are rebuilt or restored meanwhile [fence it off](cut_off_builder_overtakes.md).
