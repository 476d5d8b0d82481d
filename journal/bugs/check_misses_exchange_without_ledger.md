# `cluster status --check` passes while an exchange that has lost the ledger refuses every order

A model found it on real processes at 6509d22. No member reached the ledger, and the fee changed. Only `lacks` named the ledger.

**Cause.** The verdict counts a leader's link to a gateway, and not its link to the ledger.

**Open.** No fix was built. Such an exchange trades well until the charter changes, so the link alone would give a false alarm. The status needs the revision that the leader goes by.

**Test.** `tests/repro/check_misses_exchange_without_ledger.py` is expected to fail.
