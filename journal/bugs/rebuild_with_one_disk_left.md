# `cluster rebuild` failed with one disk left, and advised what had just been done

Found by a model, testing real processes. Another had seen it with two backups from before an earlier rebuild and one from after.

**Cause.** A group in which most disks are empty or given up elects no leader until the operator vouches for one. The command needs a leader, and its error and the manual only said to start the sequencers on whatever was left.

**Fix.** The error lists what each sequencer waits for, which names the lost disks and `trust_disk`. The manual says so too.

**Test.** `tests/repro/rebuild_with_one_disk_left.py`.

**Not chosen.** Vouching from the command. The other disks may only be unmounted, and they would then be given up.
