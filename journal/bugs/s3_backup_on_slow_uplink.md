# A backup to S3 never finishes on a slow link

A model found it on real processes, in 0.5.0.

**How it showed.** At 10 Mbit/s, a backup of 67 MB sent 227 MB and failed. With `AWS_TIMEOUT=10m`, it took 54 s.

**Cause, traced by reading.** Each request may take 30 s in all. Four pieces of 16 MiB share the link, so all time out and start again.

**Fix.** A request may take 30 minutes. Reads and small puts fail after 30 s of silence, and TCP ends a large put whose link carries nothing for as long.

**Cost.** A server that takes a whole piece and never answers holds a backup up for 30 minutes. `BackupStale` pages meanwhile. The client's limit on silence cannot cover that, as it counts the time of sending too.

**Test.** `tests/repro/s3_backup_on_slow_uplink.py`.
