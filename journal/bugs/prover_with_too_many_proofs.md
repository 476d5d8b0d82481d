# A prover that held over 16,384 proofs was never heard again

Found by a model that read the code. It was not shown on real processes.

**How it showed.** Every check-in of such a prover was refused.

**Cause.** It learns which proofs it may drop only from the answer to a check-in.

**Fix.** A builder reads the first 16,384 and answers.

**Tests.** `a_prover_that_holds_too_many_proofs_is_still_heard`.

**Cost.** None.
