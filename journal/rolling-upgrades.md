# How do two releases run in one cluster?

Up to 0.4.0 every upgrade stopped all nodes, and there was no way back, as a new release wrote its formats at once. A model measured 7.3 s for such a stop on a young chain.

A release reads all earlier formats anyway. So it only has to be told when it may write its own, and nodes need not switch at the same moment. One number, the *format level*, does that.

| Who holds the level | Why, or why not |
|---|---|
| Each pair of nodes agrees on the highest that both know | No command is needed. But a stored or relayed message outlasts its connection, and the last upgrade would close the way back unasked |
| An entry in each group's log | Gateways, builders, provers and exchanges have no log, and two groups would be two owners of one fact |
| The charter, by decree | Every node follows it already. But it would need two governor keys, and auditors would have to know of the operator's private formats |
| A file that the command sends to each node | Provers take no calls, and a wiped node would forget it |
| **The ledger's state, by an admin's order** | Every role already reaches the ledger, and no block depends on it |

Each node tells the ledger's leader which level it knows, in the call that fetches the cluster's. The command asks the listed nodes as well, since one that is down tells nobody. A new leader has heard
from no node, so it [listens for six seconds first](bugs/upgrade_passes_old_node.md). The last guard is that a node stops at a level that it does not know.

The release and the level are served on the HTTP port, because that is the only port that every role has.

The level is one value for the process, and not a parameter. Formats are written in a dozen crates, mostly far from any configuration. The price is that the simulator, whose nodes share a process, cannot mix levels.

No format differs between levels yet. The test therefore builds a second program from a patch that changes every message between replicas and each of their small files.
It does not cover a change between other roles, and nothing yet stops a later change from ignoring the level. Once 0.5.0 is released, the same test should run from that release to the working tree.
