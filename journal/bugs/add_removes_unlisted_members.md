# Adding replicas removed two that were running

A model met it in the first play of the `resize` scenario for the fault harness, with seed 802.

**How it showed.** The harness edits each replica's `members`, so that it calls the others through proxies. `veil cluster add` then added two sequencers. As soon as those started, two of the three founders stopped as removed.
The third never led, so trading stopped, and 77 receipts were not final when the run gave up.

**Cause.** `add` and `remove` share `seats::roster`, which marks every seat as left whose address `cluster.toml` does not list. So `add` wrote two founders as left, and their listed addresses as newcomers. The running founders learned that roster when the new replicas started.
Why the last founder could not then lead alone has not been traced.

**Fix.** `add` and `remove` refuse a group that does not know every listed replica by its listed address. Only a unit test in `seats.rs` covers that. In that scenario, the harness now puts no proxies between the members of a group.

The `back-up` scenario was first played with seed 803. Its last backup was whole, but the cluster refused trades for a backlog of proofs, as it shared four cores with other clusters.
