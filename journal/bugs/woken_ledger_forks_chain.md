# A replica that hung through a `trust-disk` kept its state under the new log

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** A woken ledger replica served other final blocks than the rest, and stopped both others for good once it led. A woken sequencer settled an action that had been given up.

**Cause.** Reigns were compared only at a start. Raft assumes that a leader has every commit, so the member skipped as many entries of the new log as it had applied of the old.

**Fix.** A member compares every entry that a leader of a later reign names with its own last commit. If the two cannot be in one log, it refuses the call, marks its data as given up, and rejoins as at a start.
A snapshot of a later reign has the same effect on a member that joined in an earlier one.

**Tests.** The script, `woken_sequencer_keeps_lost_state`, and a test in `crates/replication/tests/group/rejoining.rs`.

**Rejected.** Rejoining at the first ballot of a later reign. A running member that has the most data meets such a ballot too, and the group may need it to lead.
