# One slow second made a prover claim to be starved

A model found this by reading, while it traced refusals for a proving backlog in tests that make few trades.

**Cause.** A prover with a job measured its share of a core each second, and claimed a cost by the last second alone. A burst of other work, or a pause of the machine, then raised that cost many times over, and admission shut.
An idle prover already took the better of two probes.

**Fix.** The mean of a job's last two seconds counts.

**Test.** `a_prover_with_a_small_share_of_a_core_claims_a_higher_cost`. Its lasting shortages give the same costs as before.

**Cost.** A shortage that begins during a job is reported in full a second later.

**What failed.** The first version took the better of the two seconds. Another model saw that a share which alternates between a half and nothing would then never count.
Two comparisons on real processes gave nothing, as the clusters of both builds were too starved to start. So it is not known how many refusals this removes.
