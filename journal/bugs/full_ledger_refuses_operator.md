# A ledger that is out of memory refuses the operator's commands too

A model found it on real processes, while it tested [the limit on memory](free_calls_exhaust_ledger_memory.md). Open, and no fix has been tried.

**How it showed.** Once the ledger refused all clients, `operator rotate-key`, `operator bond` and `cluster remove` failed too.

**Cause.** The ledger exempts the admin's certificate, and these commands present none. Presenting it also changes how they follow replicas, and makes them depend on that certificate being valid.

**Test.** `tests/repro/full_ledger_refuses_operator.py`, which is expected to fail.
