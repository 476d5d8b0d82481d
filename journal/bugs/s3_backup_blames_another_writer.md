# One lost answer from S3 was blamed on another writer

Two models found it.

**Cause.** The client repeated the manifest's conditional put, and met its own object.

**Fix.** The backup reads the object back, and accepts it if the bytes are its own. That costs one read in this case.

**Test.** `tests/repro/s3_backup_blames_another_writer.py`. The second finder's script, with a status of 500, passed too.
