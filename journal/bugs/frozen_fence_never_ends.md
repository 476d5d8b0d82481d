# Sequencers wait for ever for a fence on a frozen rollup

A model found it on real processes. It came with the fence for a log that is ten minutes old.

**How it showed.** The sequencers were down until the rollup froze. Once they were back, resends stayed unknown, look-ups got no answer, and the status said that a batch was being settled.

**Cause.** An old log waits until an empty batch is final. A frozen ledger takes no batch. The same held for `trust_disk` and for a silent builder.

**Fix.** A freeze that is final counts as every fence, as no lost batch can settle after it. The log must still agree with the ledger and the builders.

**Tests.** `frozen_fence_never_ends.py`, and `a_final_freeze_stands_in_for_a_fence` in `veil-sequencer`.

**Cost.** None.
