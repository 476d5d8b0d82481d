# A restore's check passed with keys that the chain had replaced

Two models found it. One interrupted `rotate-key receipt` after its decree was sent. The other kept keys from before `rotate-key governor`.

**Cause.** A backup recorded the key that each file marked as in use, and nothing of the governor.

**Fix.** It records each file's newest key, which covers a decree that is in the backup but not final. If the file lacks the key that the charter names, it records the charter's public key.
The files are read after the images are taken. From format level 2 it records the governor's public keys too, and a restore checks those whose files are in the directory.

**Tests.** `tests/repro/restore_accepts_old_keys.py` and `stale_governor_keys.py`.

**Cost.** A key whose rotation was given up is demanded too. The governor's marks wait for level 2, because 0.5.0 would restore only with those files at hand.

[Keys that only an export replaces](export_hides_old_key.md) were a separate bug.
