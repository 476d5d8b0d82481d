# Adding replicas removed two that were running

A model met it in the first play of [a `resize` scenario](../harness-resizes-and-backups.patch) for the fault harness, with seed 802.

**How it showed.** The harness edits each replica's `members`, so that it calls the others through proxies. `veil cluster add` then added two sequencers. As soon as those started, two of the three founders stopped as removed.
The third never led, so trading stopped, and 77 receipts were not final when the run gave up.

**Cause.** `add` and `remove` share `seats::roster`, which marks every seat as left whose address `cluster.toml` does not list. So `add` wrote two founders as left, and their listed addresses as newcomers. The running founders learned that roster when the new replicas started.
Why the last founder could not then lead alone has not been traced.

**Fix.** `add` and `remove` refuse a group that does not know every listed replica by its listed address. Only a unit test in `seats.rs` covers that. The harness still needs a way to resize a group whose members call each other through proxies.

The same patch has a `back-up` scenario, which was played once, with seed 803. Its last backup was whole, but the cluster refused trades for a backlog of proofs, as it shared four cores with other clusters. Neither scenario has passed, so neither is in the harness.
