# A payment from several accounts stays unknown

A model found it by reading, and another showed it on real processes.

**How it showed.** A transfer was killed after its register's entry, and the balances then changed. Every repeat was `unknown`.

**Cause.** An entry held only a hash of the shares, so a folder could keep to them only by choosing the same again.

**Fix.** An entry holds the shares themselves, encrypted. Any folder signs the parts that it does not find.

**Test.** `tests/repro/killed_shares_stay_unknown.py`.
