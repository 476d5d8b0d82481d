# Final trades stayed in the sequencers' logs

Found by a model, testing the released code on real processes.

**How it showed.** On a quiet chain the data key still read a trade's amount from every sequencer's log 70 blocks after it was final.

**Cause.** The log is deleted a file at a time, and a file was closed only at 32 MiB. A leader also kept its log for a member that was away.

**Fix.** The snapshots that a quiet sequencer takes for this purpose first close the log's file, and the next cut does not wait for absent members. A member that has caught up deletes what
is left of an abandoned transfer.

**Tests.** `an_erased_log_leaves_the_disk_though_its_file_is_not_full_and_a_member_is_away`, and `tests/repro/final_trades_stay_on_disk.py`.

**Cost.** Under light load, a member that is away for over ten blocks may need a snapshot. Under heavy load a leader still keeps up to `log_bytes_max` for it.
