# A lone prover that slowed to a fifth made receipts late

A model found it on real processes. The only prover was stopped for 3.6 s in every 4.5 s, and 558 of 1,252 receipts were late.

**Causes.** A job was not timed if its prover had been silent for 3 s during it, which was the fix for [one long hang](shut_after_prover_hang.md). So this prover was never timed. And the pace was the median of
eight proofs, which one slot takes minutes to move. Admission reopened at the old pace after each.

**Fix.** Only a single silence excuses a job. A slower median counts as soon as it covers half a full batch for each slot.

**Tests.** `a_prover_that_keeps_hanging_during_a_job_sets_the_pace` and `a_lone_slot_that_slows_down_sets_the_pace_with_its_first_slow_batch` in `veil-settlement`.

**Cost.** In a pool of one or two slots, one slow proof lowers what is admitted until the next is timed.

**What remains.** What was admitted before the first slow proof has only the deadline's slack, which covers half the speed. Covering a fifth would take a budget of ten blocks, of which five are fixed.
The same holds for a deposit under a [short exit delay](busy_freeze.md).

**Weighed and dropped.** Letting a job's time so far raise the pace. A slot already stops counting at three times its due, and a full queue is shut until then anyway.
