# Metrics showed anyone when trades were made

**Found by.** A model. It saw the leak in the gateway's status, and found the same counts in the metrics by reading.

**Cause.** `cluster init` opens the HTTP port on every interface, and `/metrics` counted receipts as they were given.

**Fix.** `/metrics` answers only listed addresses, by default the node's own machine. [Who may see live counts](../live-counts.md) has the options.

**Tests.** `crates/monitor/tests/http.rs` and `crates/cli/tests/cluster/defaults.rs`.

**Cost.** Prometheus's address must be listed.
