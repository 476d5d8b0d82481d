# A stolen prover with valid proofs could make receipts late

A model read it in the code, and another showed it in settlement's simulation. It was not run on real processes.

**Causes.** One proof made all of a prover's claimed slots count, up to 1,024 for each of 256 runs. And a prover that delivered each job just before a second worker would made the pace ever slower,
and so its next holds ever longer. The [rule of 25 blocks](prover_overstates_time.md) freed only the oldest job, and allowed that long for the batch and again for its group.

**Fix.** One certificate counts for no more than all the others together, which the deadline's slack covers, or for the most full batches that it has proven in the time of one.
An idle prover gets any job that others have held for three times the claimed cost of a full batch. That cost is a lower median, so one thief cannot raise it.

These are the longest waits in 20 seeds, beside honest provers that carry 533 trades a second. The deadline is 600 s.

| The thief | Trades offered a second | Before | After |
|---|---|---|---|
| Has one slot and claims 1,024 | 5,330 | 2,491 s | 421 s |
| Has unlimited slots, and holds every job | 177 | 946 s | 276 s |
| | 479 | 2,331 s | 302 s |
| | 1,066 | 4,667 s | 547 s |
| | 5,330 | 12,003 s | **706 s** |

**Tests.** `simulation/thief.rs` and `a_certificate_outweighs_all_others_only_as_far_as_it_has_proven_at_once` in `veil-settlement`.

**Cost.** Where one certificate has over half the slots, a builder that has just started admits less of a burst until that prover has had a few busy rounds.
A pool that is three times as slow as it claims may make jobs twice, with slots that are idle.

**What remains.** Two tests are expected to fail. A thief that really outproves the others earns its slots, and can then make an overload's receipts late, as the loss of such a machine would.
And its holds still slow the pace: at 177 trades a second, trades were refused in up to 547 of 1,500 seconds, against 996 before.
By the code, a thief can also make the pace look quicker, by delivering under a new run, and one with the pool's only certificate has no other to be held against.

**Weighed and dropped.** A cap of twice the median claim would waste a large machine beside small ones for good. Timing a job from its certificate's first hold would count an honest prover's restart as proving.
