# One stolen machine can void the receipts in flight

A model found it by reading.

**Cause.** With no separate builders, a sequencer holds the operator's key and the receipt key, which together settle a batch.

**Open.** No fix was tried.

**Test.** `no_machine_holds_both_keys_that_settle_a_batch` is expected to fail.
