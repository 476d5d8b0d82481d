# A new pool was believed in all that it claimed

A model found it by reading. Until a large proof had been timed, admission counted every claimed slot at the assumed pace. A prover set to 64 slots on two cores, or several that each claimed a whole
machine, could earn receipts for many times what they could prove. A proof of one deposit was enough to be trusted.

**Fix.** A prover measures the CPU time that its jobs get, and claims no more than 1.5 slots for each core of it. It starts from the cores that it may use. While no prover has delivered,
the builder also counts no certificate for more than twice the median claim.

**Tests.** `a_prover_counts_for_the_cores_that_its_jobs_get` in `veil-prover`, and `no_one_claim_inflates_a_pool_that_has_yet_to_deliver` in `veil-settlement`.

**Cost.** A pool of unequal machines admits less until its first proof. A prover that was short of CPU doubles its claim each second afterwards.

Fewer slots do not help provers that have one or two and share a core. So a prover whose jobs get under half a core each raises the cost that it claims, and a new pool goes by that within two seconds of its first work.
`a_prover_with_a_small_share_of_a_core_claims_a_higher_cost` shows it.

**What remains.** A burst in those seconds, and a dishonest prover that delivers once, are a pool that suddenly loses its speed. What was admitted by then has only the deadline's slack, and no budget covers every outage.
`no_receipt_is_late_when_the_pool_slows_to_a_fifth` and `no_receipt_is_late_when_the_pool_stops_for_eight_minutes` in `veil-settlement` are expected to fail. So is
`a_starved_pool_keeps_no_inbox_entry_waiting_for_a_short_exit_delay`. A link that suddenly slows and a spell of reorganizations are such outages too, and have no test of their own.

**Weighed and dropped.** Trusting only as many slots as have been seen at work would refuse most of a burst on an idle cluster.
