# A restore asked for a data key that no sequencer ever had

A model found it by reading, in changes after 0.5.0.

**How it showed.** `rotate-key data` is interrupted before any sequencer has the new key. Every later backup named that key, so a restore refused a copy of `keys` from before, although that copy could read everything.

**Cause.** The backup marked the newest key of the cluster's directory, whether or not the sequencers held it.

**Fix.** It marks the newest key that they hold. If they hold one that the directory lacks, the backup warns at once, while that key can still be fetched from a sequencer.

**What stays.** A key that reached a sequencer is asked for even if that one never used it. An earlier leader may have, and may be gone.

**Test.** `a_restore_asks_for_the_newest_data_key_that_reached_the_sequencers`.

**Cost.** None.
