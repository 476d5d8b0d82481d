# A backup to S3 never finishes on a slow link

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** At 10 Mbit/s, a backup of 67 MB sent 227 MB and failed. With `AWS_TIMEOUT=10m`, it took 54 s.

**Cause, traced by reading.** Each request may take 30 s in all. Four pieces of 16 MiB share the link, so all time out and start again.

**Test.** `tests/repro/s3_backup_on_slow_uplink.py`, which is expected to fail.
