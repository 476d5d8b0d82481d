# The sample maker stopped quoting when its exchange was removed

**Found by.** A model that did not write the code, on real processes.

**How it showed.** The next exchange's book stayed empty, even after a restart, and the status still said `quoting`.

**Cause.** The maker chose its exchange once. After a restart its wallet still held the old orders for open, as nothing could tell it otherwise, so it placed none.

**Fix.** It watches the list of nodes, and funds a new wallet for the next exchange.

**Tests.** The script `maker_outlives_exchange`.

**Cost.** The old wallet's test tokens stay where they are.
