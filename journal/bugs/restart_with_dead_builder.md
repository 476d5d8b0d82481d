# With a builder down, a rolling restart of the sequencers stopped trading

Found by a model, testing the fix that added [fences](cut_off_builder_overtakes.md) on real processes.

**How it showed.** One of two builders was down or removed. The sequencers were restarted in turn within one block, and trades were refused for 19 blocks.

**Cause.** Only a later block in the log told a replica that its group had kept running. One that came to lead before that took the restart for a possible return to a backup, and fenced the builder off.

**Fix.** A replica that has caught up and has no doubt keeps a mark in memory, and a starting member takes it over from any that it surveys. So the mark outlasts a rolling restart, and no stop of the whole group.

**Tests.** `a_replica_that_leads_at_once_in_a_rolling_restart_awaits_no_builder`, and `tests/repro/restart_with_dead_builder.py`.

**What remains.** The first start of the whole group after a builder has gone still waits for a fence, which can take 19 blocks.
