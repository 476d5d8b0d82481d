# A restore's check passed without the data key that the sequencers used

A model found it on real processes, in changes after 0.5.0.

**How it showed.** Backups were made from one copy of the cluster's directory, and `rotate-key data` was run in another. A restore with the first copy's keys called the backup whole, and the sequencers then stopped on data that they could not read.

**Cause.** A backup marked only the keys that the charter names. For the data key it relied on being encrypted under it, but that was the copy's key and not the sequencers'.

**Fix.** The sequencer that gave the image also gives the hashes of its data keys. The backup records one that the directory lacks, or else the directory's newest, and a restore asks for that key as for any other.

**Cost.** One more call for each backup. A sequencer of 0.5.0 lacks that call, so a backup that is read from one is still open to this.

**Test.** `tests/repro/restore_misses_new_data_key.py`.
