# A starved half of the provers counted at full speed

A model suspected it, and a test of the tracker showed it.

**Cause.** A prover that is short of cores reports a higher cost. But the pool goes by the lower median of those reports, and by a median of the proofs, most of which come from the quick provers.
So with one of two provers on an eighth of a core, both counted in full. That used up nearly all of the deadline's slack before any fault.

**Fix.** A prover that reports over twice the pool's cost counts for that much fewer slots. A liar can only lower its own.

**Cost.** None while the provers are about equally busy. A pool keeps at least one slot, so this never shuts it.

**Test.** `a_starved_half_of_a_pool_counts_for_what_it_can_prove_and_a_busy_half_in_full`.
