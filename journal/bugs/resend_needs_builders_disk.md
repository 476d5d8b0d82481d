# With the only builder's disk full, a resend of a settled action stayed unknown

Found by a model, testing unreleased code on real processes.

**How it showed.** The builder's disk was full or hung, or the leader could not call it. Resends and look-ups of final actions had no answer for as long as that lasted.

**Cause.** Sequencers [turned to the ledger](resend_needs_builder.md) only while no builder reported. One that reported and gave no batch had no fallback.

**Fix.** They also turn to the ledger once their tries at the builders have failed for 5 s. A builder that is only a moment behind still tells the ledger nothing.

**Tests.** `the_ledger_is_asked_only_once_builders_have_kept_failing`, and `tests/repro/resend_needs_builders_disk.py`.

**Cost.** During such a fault the ledger learns the window of 256 batches.
