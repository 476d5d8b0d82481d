# One client's copies of a write all but stopped a ledger with slow links

**Found by.** A model that did not write the code, on real processes.

**How it showed.** With 0.5 Mbit/s between the replicas, one client's 200 KB of deposits were not final after 200 s, and the ledger made a few blocks of those due.

**Cause.** A client with no certificate asks another replica every 300 ms while the first is silent. It did so for writes too. Each copy crossed the slow links and went into the log, ahead of the blocks.

**Fix.** A write of over 2 KiB goes to one replica at a time, as a node's does.

**Tests.** The script `hedged_writes_clog_ledger`.

**Cost.** If a replica hangs during a larger write, the client takes a few seconds to leave it.
