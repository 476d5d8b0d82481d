# A builder that got no proofs stayed the poster

A model that did not write the code found it on real processes. Large packets from the provers to the posting builder were dropped. The other builder had the proof, and the receipt passed its deadline.

**Cause.** Builders were ranked by blocks, batches, check-ins and posts. None of those shows a missing proof.

**Fix.** One that has lacked for 10 s a proof that another has gives way.

**Tests.** `a_builder_that_goes_without_the_proofs_that_another_has_loses_the_lead` in `veil-sequencer`, and `tests/repro/poster_gets_no_proofs.py`.

**Cost.** A change of poster wastes the groups that are being aggregated.
