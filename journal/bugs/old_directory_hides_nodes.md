# `cluster publish` from an old copy of the directory takes nodes out of monitoring

A model found it.

- **How it showed.** Two sequencers were added. `cluster publish` in a copy of the directory from before that exited 0 with no warning. The gateway's `/targets` then had one of the three sequencers, so no alert can fire for the other two. An added gateway and prover vanished likewise.
- **Cause.** The list of nodes has no revision. `send_listing` (`crates/cli/src/cluster/mod.rs:290`) sends this copy's, and the gateway stores any (`crates/gateway/src/node_list.rs:32`). By reading, `add`, `remove` and `replace` do the same.
- **FAIL line.** ``FAIL: `publish` gave 0 and warned '', and /targets now has 1 of the 3 sequencers``
- **Fix worth trying.** Give the list a revision, as `exchanges.bin` has, and have gateways refuse an older one, which the command reports.

**Open.** No fix has been tried.

**Test.** `old_directory_hides_nodes.py`.
