# A prover that was starved from its start did not count as short of cores

A model found it by reading. It was not reproduced on real processes.

**Cause.** A builder took a prover to be short of cores when its claimed cost was above the lowest that it had claimed. One that was starved from its start never had a lower one, so its trial went on beside the proofs that were awaited.
Also, a probe that could not read the scheduler's figures was dropped, which counted as a full core.

**Fix.** A prover says in its report whether it is short of cores. A probe with no figures from the scheduler compares its CPU time with the time that passed.

**Cost.** The trial of a prover of 0.5.0 is never called off.

**Tests.** `provers_that_are_short_of_cores_leave_a_batch_to_its_first_holder`, and `a_kernel_with_no_figures_does_not_pass_for_a_full_core`.
