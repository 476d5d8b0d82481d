# On an idle chain, a replaced data key went on reading the sequencers' disks

**Found by.** A model that did not write the code, on real processes.

**How it showed.** Eighty blocks after `rotate-key data`, the old key opened a snapshot, and a refused trade in the log.

**Cause.** [The earlier fix](old_data_key_reads_on.md) was only in the exchange. A sequencer erased its log only after a new batch was final.

**Fix.** That code is now in `veil-replication`, and both run it.

**Test.** `tests/repro/old_data_key_reads_sequencer.py`.

**Cost.** Four more snapshots after a replacement, and after each later start.

**What remains.** A batch that was sealed before the replacement keeps its key until it is final.
