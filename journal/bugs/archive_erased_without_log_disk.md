# Replicas that started without their log's disk erased their archives

Found by a model, testing the released code on real processes.

**How it showed.** After a power cut, three ledger replicas started while `data` was an empty mount point. Each cut the archive on its second disk to nothing, and the chain ended.

**Cause.** A start restored the machine, which cuts the growing files back to the snapshot, while it was still reading the log. With no snapshot that meant to nothing. The same
happened with `snapshots/current` missing, and it cut a sequencer's keys too.

**Fix.** A start now loads the snapshot, then reads the log, checks that the two meet, and only then restores. Growing files with neither a log nor a snapshot count as a damaged disk,
which is left alone until a majority has better data. Snapshots that `current` does not name are deleted only after that check.

**Tests.** `members_that_start_without_their_log_or_its_snapshot_cut_nothing`, and `tests/repro/archive_erased_without_log_disk.py`.

**Cost.** Reading the log and restoring the machine no longer overlap, so a start takes the sum of the two. To empty a replica, empty all of its directories.
