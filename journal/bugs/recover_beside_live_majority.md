# `recover` replaced a majority that other nodes could see at work

**Found by.** A model that did not write the code, by reading.

**How it showed.** Two replicas were cut off from the third and from the operator, and went on serving the other nodes. The command replaced them, which makes a second cluster.

**Cause.** It asked no other node about the ledger. For the sequencers it believed only a gateway that took trades.

**Fix.** It refuses while a gateway or a sequencer reaches a majority of the ledger, or a gateway or an exchange reaches a leading sequencer. It asks again just before it trusts a disk. A majority that is cut off together with every node that it serves still goes unseen, and [the operator sees the same as if it were dead](../one-command-recovery.md#a-majority-that-is-only-cut-off). A lease from the ledger could fence sequencers that still reach it, and was not tried.

**Cost.** A run straight after the loss waits up to 10 s for the other nodes to notice.

**Tests.** `recover_beside_live_majority.py` and `no_group_gets_a_rival_while_it_serves_another_node`.
