# A healthy cluster refused trades just after its first proof

A model found it, when seed 204 of the fault schedules failed in CI. After a power cut, trades were refused as `proving_backlog` for four seconds.

**Cause.** This was traced from that run's logs. A new pool is believed until one prover returns a proof. From then on, only provers that have delivered count, and half as many again.
So the first proof, of a small batch, took the four provers' trusted slots from four to one. The refusals began with that proof, and ended with the second.

Three provers proved batch 0. Two of them did so as a trial, which an idle prover that has not delivered is given. No other batch was built when they began. That did not cause the refusals, but it [can make receipts late](trials_starve_first_proof.md).

**Fix.** Each prover of a new pool goes on counting while the batch that it held at the first proof is on schedule. That admits no more than the same pool could a moment earlier.

**Test.** `a_new_pool_counts_for_no_less_after_its_first_proof_while_the_others_are_on_schedule`. The schedule itself is unchanged.

**Cost.** A prover that lies about its slots is believed for up to one and a half proofs longer.
