# A daemon refuses to spend a deposit that it called usable

A model found it on real processes, in 0.5.0.

**How it showed.** After a gateway's restart, `/fund` succeeded, and the next order was refused for lack of funds.

**Cause, traced by reading.** The call returns without telling the desk of the deposit. It relies on the catch-up at each block, which had missed it.

**Fix.** Every wait for deposits ends by telling the desk of them.

**Test.** `tests/repro/funded_daemon_refuses_order.py`.
