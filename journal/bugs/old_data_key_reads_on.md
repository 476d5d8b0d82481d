# A replaced data key went on reading an exchange's disk

**Found by.** A model that did not write the code, on real processes.

**How it showed.** Fifty blocks after `rotate-key data`, the old key opened a cancelled order in an exchange's log.

**Cause.** Only new entries get the new key, and a quiet exchange cuts its log after about a gigabyte.

**Fix.** After a replacement each member takes four snapshots, five blocks apart, and cuts its log. It does so again after each start, in case it was interrupted or was down.

**Tests.** The script `old_data_key_reads_on`.

**Cost.** Those snapshots. A member that is away meanwhile is sent one.

**Since the order table.** An exchange keeps nothing on disk, and the sequencers' log holds every order and cancel. `tests/repro/old_data_key_reads_on.py` checks that an exchange has no data key and writes no file.
