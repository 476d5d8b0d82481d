# A poster that was removed or cut off stopped its successor's groups

A model that did not write the code found it on real processes. After `cluster remove` of the posting builder, with its process left running, nothing settled for 50 blocks and receipts were late.

**Cause.** A poster that hears no sequencer goes on for 50 blocks. It told provers to abandon every group that it did not know, and provers obeyed any builder that still answered.

**Fix.** A builder has a group abandoned only if that is its own and is proven, or the ledger has its batches. So two posters no longer undo each other's work. And a prover leaves a builder that no sequencer lists,
once they list another that answers. That also takes the provers from a stolen builder that has been removed.

**Tests.** `another_posters_group_is_left_alone_until_the_ledger_has_its_batches` in `veil-settlement`, and `tests/repro/removed_builder_keeps_provers.py`, also with the argument `cut`. In `lone_sequencer_aborts_proofs.py` the rival is the builder inside a follower that is cut off.

**Cost.** After a change of poster, the old one's groups take their few seconds of a slot.
