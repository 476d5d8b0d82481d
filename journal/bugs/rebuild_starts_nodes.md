# `cluster rebuild` started nodes without `--yes`

**Found by.** A model that tested the real programs.

**How it showed.** A run that was only to report started a local cluster's stopped nodes, and upgraded its folders. Sequencers with empty directories then founded a new group.

**Fix.** Without `--yes` it changes nothing. If no sequencer or no ledger replica runs, it says so.

**Tests.** `rebuild` in `crates/cli/tests/cluster/rebuilding.rs`.

**Cost.** To ask first, the operator starts the nodes.
