# One stolen machine can void the receipts in flight

**Found by.** A model, by reading.

**Cause.** With no `builder` line, each sequencer ran a builder inside. It then held the operator's key and the receipt key, which together settle a batch.

**Fixed in part.** `cluster init` now puts builders on two listed hosts that have no sequencer, and the manual's first example has such hosts.
Where keys still share a machine, `cluster init` and `operator upgrade` say so. Loopback addresses count as one machine.

**Open.** If every machine has a sequencer, one of them must also post. An upgrade cannot add machines either, so an older cluster keeps its layout until its operator moves the builders.

Closing that needs each batch to be endorsed by a majority of the sequencers, each with a key of its own. That was not built. It would also not be enough while a
[stolen sequencer](known-19-dishonest-sequencer.md) can force a rebuild, because the log tolerates crashes and not lies.

**Tests.** `with_no_builder_line_builders_go_where_no_sequencer_runs` passes. `none_of_three_machines_holds_both_keys_that_settle_a_batch` is expected to fail.

**Cost.** Two more processes in such a cluster.
