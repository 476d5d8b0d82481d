# Metrics showed anyone when trades were made

**Found by.** A model. It saw the leak in the gateway's status, and found the same counts in the metrics by reading.

**Cause.** `cluster init` opens the HTTP port on every interface, and `/metrics` counted receipts as they were given.

**Fix.** `/metrics` answers only listed addresses, by default the node's own machine. [Who may see live counts](../live-counts.md) has the options.
A proxy on that machine has its address, so a request is also refused if it has a proxy's headers, or the form that nginx gives it. A bare TCP tunnel cannot be told from a local caller, and the manual says so.

**Tests.** `crates/monitor/tests/http.rs` and `crates/cli/tests/cluster/defaults.rs`.

**Cost.** Prometheus's address must be listed, and it must call the port directly.
