# `restart --exec` took replicas behind a firewall for down

**Found by.** A model that did not write the code.

**How it showed.** It restarted two running sequencers at once.

**Cause.** A refused connection counted as proof that a node was down.

**Fix.** It refuses if a gateway sees the node up, or if a majority seems down while its group serves another node. It also starts a node only once the one before it has answered, so it can restart at most one node that it cannot see.

**Cost.** Nodes that are down start one after another.

**Tests.** `restart_takes_rejected_for_down.py`.
