# A power cut just after a restore lost a receipt with all sequencers

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** Data was put back with `cp -a`, and the power failed 2 s after the start. Every snapshot was then damaged.

**Cause.** A start synced the log, but not the files that the log rests on.

**Fix.** A replica that starts on used data first syncs the file systems of its data and of its growing files.

**Tests.** The script.

**Cost.** A start waits for whatever other programs have written to those file systems.

**What remains.** A ledger's cold directories on other disks are not synced.
