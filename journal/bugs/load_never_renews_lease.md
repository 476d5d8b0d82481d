# A load through an exchange never traded again after its lease lapsed

A model found it, testing beddc04. After the exchange hung for 6 s, 1,046 of 1,151 trades were refused, and the run exited 0.

**Cause.** Only one of the places that send orders opened a new lease.

**Fixed** by the work that 6fc3a2e took in, before the bug was reported. No cost was measured.

**Test.** `tests/repro/load_never_renews_lease.py`.
