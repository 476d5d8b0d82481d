# One stalled download may have left a prover with one slot

At 24,000 trades a second on separate machines, admission closed four times for 1 to 2 s and refused 117,000 trades. The logs were cut, so a model **inferred** the cause from the machines' samples, and only for the second closure.

**Cause.** The prover did nothing for the 10 s before it, while the posting builder's host took five of its cores. A prover downloads one job at a time, and reports the slots that its link can feed. With proofs of 0.4 s, one download of 5 s made that a single slot, so ten seconds of batches looked like a minute's.

**Fix.** One download of up to 12 s that follows a quick one is not counted. The leader now logs its estimates while a backlog keeps admission closed, which should explain the next closure.

**Test.** `one_stalled_download_costs_no_slot_but_a_second_does`.
