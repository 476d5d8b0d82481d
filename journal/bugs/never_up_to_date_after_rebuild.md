# After a rebuild, `/fills` never became `up_to_date`

Found by a model, testing the released code on real processes.

**How it showed.** A rebuild gave up a fill while no daemon ran, and the record waited for it for ever.

**Cause.** The exchange still reported the fill, which could never be checked.

**Fix.** A reported fill that is not among the wallet's trades is dropped once its place on the ledger or its deadline has passed.

**Tests.** `tests/repro/never_up_to_date_after_rebuild.py`.

**Cost.** None.
