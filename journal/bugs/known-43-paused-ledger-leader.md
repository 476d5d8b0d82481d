# A paused ledger replica stopped trading for seconds

Found by a model in an outside check, and traced by another.

**How it showed.** With 1 s blocks and the ledger's leader paused, trades were refused as "stalled or out of reach" from 2 s to 6 s after the pause, though another replica led within a second. A paused gateway was reported to do the same, but with two gateways, each paused in turn for 9 s, no order was held.

**Cause.** Each node follows the ledger with a call that waits for news. That call takes 5 s to notice a silent replica, and a tip is stale after three blocks and a second.

**Fix.** While it waits, a node also asks for the status once a second. That call turns to another replica after 300 ms of silence.

**Tests.** `a_new_block_is_found_while_the_replica_that_was_to_tell_of_it_hangs`.

**Cost.** Up to one more small call a second from each node to the ledger.
