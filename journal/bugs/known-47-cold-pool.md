# A new pool was believed in all that it claimed

A model found it by reading. Until a large proof had been timed, admission counted every claimed slot at the assumed pace. A prover set to 64 slots on two cores, or several that each claimed a whole
machine, could earn receipts for many times what they could prove. A proof of one deposit was enough to be trusted.

**Fix.** A prover measures the CPU time that its jobs get, and claims no more than 1.5 slots for each core of it. It starts from the cores that it may use. While no prover has delivered,
the builder also counts no certificate for more than twice the median claim.

**Tests.** `a_prover_counts_for_the_cores_that_its_jobs_get` in `veil-prover`, and `no_one_claim_inflates_a_pool_that_has_yet_to_deliver` in `veil-settlement`.

**Cost.** A pool of unequal machines admits less until its first proof. A prover that was short of CPU doubles its claim each second afterwards.

**What remains.** Provers of one or two slots that share a core are found out only by their first large proofs. A dishonest prover that delivers once is believed until it is beaten to a job.

**Weighed and dropped.** Trusting only as many slots as have been seen at work would refuse most of a burst on an idle cluster.
