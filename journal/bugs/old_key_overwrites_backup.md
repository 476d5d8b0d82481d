# A cluster from before a new data key overwrote the backup

Two models found it. A backup of 24 final blocks was replaced by one of 6, with no warning.

**Cause.** A manifest that did not open was taken for damaged if any piece opened, and old pieces stay under the old key. With no earlier manifest, every check was skipped.

**Fix.** That guess is gone. A manifest that does not open stops the backup, and leaves the place as it is.

**Tests.** `tests/repro/old_key_overwrites_backup.py` and `old_cluster_overwrites_backup.py`. `a_later_backup_keeps_what_is_sound_and_mends_what_is_not` used to require that a damaged manifest is written over. It now requires the refusal, and the same pieces afterwards.

**Cost.** After real damage to a manifest, backups stop until the operator names a new place.

**Weighed and dropped.** A checksum outside the encryption would tell damage from a missing key. But a damaged manifest also proves nothing about which history is the later one.
