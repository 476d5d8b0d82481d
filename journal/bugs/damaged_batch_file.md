# A sequencer does not mend a damaged batch file

A model found it by reading, and another showed it on loopback.

**How it shows.** The replica logs the damage. Until the batch is final, it answers no look-up of that batch's notes, and as leader it leaves their resends unknown. The builder inside it waits, so another must post. A snapshot that holds the file cannot be sent.
No answer is wrong, as the file is authenticated. A group's only sequencer has no other copy.

**Cause.** A replica writes each file from its log, and then cuts the log. Nothing fetches the file from another replica.

**Open.** No fix was built. Each replica's copy has its own nonce, and snapshots link the file and record its hash, so a mended file also needs a new snapshot. The file is deleted once its batch is final, which takes minutes.

**Test.** `a_replica_takes_a_batch_whose_file_is_damaged_from_another` is expected to fail.
