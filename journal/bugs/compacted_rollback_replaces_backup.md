# Sequencers that went back unnoticed replaced the good backup

A model found it by reading, and a script then showed it on real processes.

**How it showed.** A sequencer went back to an old disk, and later deleted the entries at the backup's end. The next backup deleted the only copy of the lost entries.

**Cause.** With those entries gone, the backup went by the log's length and by the leader's word. It also took any other refusal, such as a stalled ledger, for the word that nothing was lost.

**Fix.** A group can go back only across a break, and each break starts a new era of orders. A backup records that era. If it has changed and the entries are gone, the earlier backup is marked as kept, and the command warns. A leader that cannot compare its log with the ledger replaces no backup after a break.

**Cost.** After an innocent stop, a backup that is made only now and then may keep one too, until the operator deletes its mark. Below format level 2 no era is recorded, because 0.5.0 would refuse that backup.

**What was not built.** Refusing would stop a daily backup for good after every power cut. A digest of the whole history in each snapshot would be exact, but changes every replica's files.

**Test.** `tests/repro/compacted_rollback_replaces_backup.py`, and the unit test in `succession.rs`.
