# Two members on backups, beside one that had hung, revived a cancelled order

A model found it on real processes at 6509d22. One member hung and missed a cancel. The other two went back to backups, and it woke and led. The gateway had the later mark throughout.

**Cause.** Only a member that had seen no leader serve since its own start asked the gateways.

**Fix.** A new leader also asks if its book has orders and its log is over 5 s old. A leader whose log is that old sends no marks, as it could replace its successor's.

**Test.** `tests/repro/two_backups_and_lagging_member.py`.

**Cost.** After an outage of over 5 s, a gateway that hangs delays the new leader by 3 s.

**What remains.** Such a leader does not wait for a silent gateway. Nor does one ask that wakes only after the others are back, if it keeps its term. No script plays these.

**Since the order table.** An exchange keeps nothing on disk, and the sequencers' log holds every order and cancel. `tests/repro/two_backups_and_lagging_member.py` wakes a hung leader that has missed the cancel.
