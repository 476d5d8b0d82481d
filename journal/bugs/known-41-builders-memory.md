# Admission did not count the builder's memory

A model found it by reading, after a run at 50,000 trades a second in which the wait for finality grew while memory ran short. That this was the run's cause is not confirmed.

**Cause.** A builder whose memory is full takes a batch only as an earlier one leaves. That wait was in no estimate, so a small builder beside a large pool admitted more than could pass through it.

**Fix.** The builder's pace is at least what its memory allows: the bytes of a batch, times the time for which it is held, over the bytes that there are.

**Tests.** `no_more_is_admitted_than_can_pass_through_the_builders_memory` in `veil-settlement`. The bound itself has `no_batch_is_taken_while_the_unsettled_ones_fill_their_memory` in `veil-builder`. The large run was not repeated.

**Cost.** None where memory is ample.
