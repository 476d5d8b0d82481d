# Trials made a starved cluster's receipts late

A model found it, when the fault schedule that runs on two cores failed in CI. There 537 receipts settled up to two blocks late.

**Cause.** The provers' logs showed it. All four provers worked on batch 0, three of them as a trial. They shared the two cores, so a proof of 10 CPU-seconds took 41 s, and every later batch waited.

**Fix.** A trial is called off once its prover reports less than half a core, unless it has become the batch's first holder.

**Test.** `provers_that_are_short_of_cores_leave_a_batch_to_its_first_holder`. The schedule itself is unchanged.

**Cost.** Such a prover earns its trust with a later batch.

**Weighed and dropped.** Trials of proven batches only would leave a new pool with one trusted prover until they end.
