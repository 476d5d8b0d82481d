# A planted defect could be no defect

**How it showed.** Seed 300 kept every promise, but its test then failed: calling the first deposit refused did not break `AccountsAddUp`.

**Cause.** The customers deposit side by side, and one of them later exits. That one's deposit comes back, so the check rightly leaves it out. A model inferred from the code that it had been the first, as the record was not kept.

**Fix.** The test spoils the deposit of a customer who stays.
