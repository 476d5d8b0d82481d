# One stolen prover could freeze the chain, and a restart brought a hang back into the pace

A model found both on real processes at 4594b78. A mock with one prover's certificate said that its groups had taken 49 days, and then kept one. An honest prover stayed idle until the chain froze.
And a builder that started while a prover hung believed the time that the prover later stated, which [shut trading](shut_after_prover_hang.md) for 50 blocks.

**Cause.** A builder believed any time that a prover stated. The pace decided both what is admitted and when a job goes to a second prover.

**Fix.** Time that the builder did not see pass cannot slow the pace. And whatever the pace, a prover with a free slot gets the oldest job once other certificates have held it for 25 blocks.

**Tests.** `a_time_that_the_builder_did_not_see_pass_does_not_slow_the_pace` and `however_slow_the_pace_an_idle_certificate_gets_the_oldest_job_within_half_a_deadline` in `veil-settlement`.
The finder's two scripts passed once with the fix. CI does not have them, as one must win a race for groups and the other needs an idle machine for two minutes.

**Cost.** A builder that restarts learns of slow provers up to one proof later. A pool that needs over 25 blocks for a job may make the oldest twice, with slots that are idle.

**Then broken.** Another model had its mock beat the honest prover to one group, which bars that from groups for two minutes, and then take none. The chain froze again.
The rule of 25 blocks now also holds for a barred prover and a group that nobody has. `a_prover_that_was_beaten_to_a_group_gets_one_that_the_winner_leaves` shows it.

**Left.** [Two hangs in one job](shut_after_two_prover_hangs.md) and [a stolen prover that really is slow](stolen_prover_holds_jobs.md) have files of their own.
