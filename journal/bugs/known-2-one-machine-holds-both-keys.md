# One stolen machine can void the receipts in flight

**Found by.** A model, by reading.

**Cause.** With no `builder` line, each sequencer ran a builder inside. It then held the operator's key and the receipt key, which together settle a batch.

**Fixed in part.** `cluster init` now puts builders on two listed hosts that have no sequencer, and the manual's first example has such hosts.
Where keys still share a machine, `cluster init` and `operator upgrade` say so. Loopback addresses count as one machine.

**Open.** If every machine has a sequencer, one of them must also post. An upgrade cannot add machines either, so an older cluster keeps its layout until its operator moves the builders.

**Why three machines cannot close it.** The best design gives each sequencer a key of its own, and wants a majority's signatures on each receipt and batch. Let A be stolen.
It and B sign a receipt. It then cuts B off, and has C sign another batch in that place. C cannot tell that from B's crash, which the group must outlast. So agreement in spite of one liar needs four members,
whatever the keys, and asking all three would let any crash stop settlement. Splitting the operator's key fails in the same way, as each machine has a sequencer.

With five sequencers it could be done, by a log that tolerates lies in place of Raft. Five machines already keep the keys apart, so that would add only a defence against a
[stolen sequencer](known-19-dishonest-sequencer.md). It was not built.

**Tests.** `with_no_builder_line_builders_go_where_no_sequencer_runs` passes. `none_of_three_machines_holds_both_keys_that_settle_a_batch` is expected to fail.
So is `settlement_goes_on_when_a_stolen_builder_empties_the_operators_account`, as whoever posts must be able to spend that gas.

**Cost.** Two more processes in such a cluster.
