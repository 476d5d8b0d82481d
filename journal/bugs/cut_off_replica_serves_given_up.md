# A replica that is cut off serves blocks that the operator has given up

A model found it by reading. It has no fix within the ledger's promises.

A replica with no majority serves final history, so that owners can leave while the rest of the cluster is down. Take two runs in which it hears from nobody. In one, the others have died. In the other, the operator has had them give up its last final blocks.
It receives the same messages in both, so it answers alike. A time limit would end the first run's exits too, and would still leave the second's window open until it ran out.

The operator is the only one who knows, and so must stop such a replica before `trust-disk`. Once it hears from the group, it drops those blocks.
