# `cluster rebuild` did not return while a gateway or an exchange was down

Found by a model, testing real processes.

**Cause.** It ended with the wait of `cluster up`, which needs every node.

**Fix.** It also returns once trades have been taken for ten seconds. The status that it prints names the nodes that are down.

**Tests.** `tests/repro/rebuild_waits_for_dead_gateway.py`.
