# A backup of the sequencers lifts a later halt for a time

**Open.** A model found it by reading the design.

**Cause.** The log holds the markets' rules, and a backup has those of its own time. The cluster's directory has the later ones, but no node reads that.

**What helps.** `veil operator orders end`, `veil cluster rebuild` and `veil cluster up` log them again. On many machines, new orders can trade until one of those has run.

**Test.** `tests/repro/backup_lifts_halt.py`.

**Weighed and dropped.** Refusing new orders after every break would stop all trading at each power cut until the operator comes. Exchanges have no disk to remember a halt on.
