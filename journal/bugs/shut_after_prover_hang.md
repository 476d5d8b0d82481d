# A prover that hung during a job shut trading for 50 blocks

A model found it, testing beddc04. The only prover was paused for 55 blocks with a job in hand. After it woke, every trade was refused for 51 more.

**Cause.** The pause was recorded as proving time. At that pace no trade fitted the budget, so nothing new was proven, and the timing stood until it lapsed.

**Fix.** A job is not timed if its prover counted as down while it ran. That covers groups, and a builder that hung itself, to which every prover looks down.

**Tests.** `a_job_during_which_its_prover_hung_does_not_set_the_pace` and `a_slow_prover_that_keeps_checking_in_sets_the_pace` in `veil-settlement`, and `tests/repro/shut_after_prover_hang.py`.

**Cost.** None measured. A pool that hangs during every job is never timed, and is held back only by the age of its oldest batch.

**Weighed and dropped.** Counting only the time since the prover woke makes a pool look far too quick if it hung near a job's end. Forgetting any pace that admits nothing would reopen a pool that really is that slow.
