# One client could saturate a cluster

A model found it by reading. The default rate for one address is 200,000 actions a second, so that one load generator can test a cluster. Invalid actions cost their sender nothing.

**Cause.** An overloaded gateway refused its whole line, whoever had filled it.

**Fix.** It spares the clients that have a sixteenth as much in line as the largest. They are then at the front. If they hold over a quarter of the line together, the overload is everyone's, and none is spared.

**Test.** `one_clients_flood_gets_no_other_client_refused` in `veil-gateway`. On real processes, one address sent about 95,000 invalid actions a second to a gateway on one core. Another's trades got 12 receipts in 44 tries before, and 40 in 40 after. That is one run of each.

**Cost.** Beside a flood, other clients wait for up to half a second.

**The provers.** Valid trades fill the provers' queue, which is one for all, as the sequencers do not know who sent an action. At 5,000 a second that costs 4 FEE a second. A lower default would refuse an exchange, which is one client too,
and the documented load runs. [Quotas](../quotas.md) have since closed this, by another design than the one below.

A lower rate would also refuse the one daemon that is meant to place 5,000 orders a second. The design to try is to stop shutting the gate for a backlog. Once three quarters of the time allowed is used, the sequencers would take actions
only at the provers' pace. The queue would then form at gateways and exchanges, which already refuse the largest senders first.
