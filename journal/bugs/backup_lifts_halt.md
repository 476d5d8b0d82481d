# A backup of the sequencers lifted a later halt for a time

A model found it by reading the design.

**Cause.** The log holds the markets' rules, and a backup has those of its own time. The cluster's directory has the later ones, but no node reads that. So new orders
could trade until `veil operator orders end`, `veil cluster rebuild` or `veil cluster up` had logged them again.

**Fix.** Each sequencer copies the rules to `logged-rules`, outside its data directory, with the time of their last change. A leader whose log is older logs them before any parcel.
If that file is lost or restored too, only those commands bring the rules back.

**Test.** `tests/repro/backup_lifts_halt.py`.

**Weighed and dropped.** Refusing new orders after every break would stop all trading at each power cut until the operator comes. Exchanges have no disk to remember a halt on.
