# In Firefox, a hung node holds up the other nodes of its machine

A model found this in 0.7.0. With one follower of the ledger paused, unlocking and buying took over 20 s, or failed.

**Cause.** Firefox lets one WebSocket at a time connect to an address, and the wallet lets each attempt stand for 10 s.

**Not fixed.** Nothing was built. A queue of dials for each host would slow every opening in Chromium, and a shorter attempt would cut off slow links.

**Test.** `hung_node_holds_up_firefox.py` is expected to fail.
