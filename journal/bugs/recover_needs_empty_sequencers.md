# No command went ahead with empty sequencers and one ledger replica

**Found by.** A model that did not write the code.

**How it showed.** `recover` wanted a sequencer with data, and `rebuild` wanted a ledger.

**Cause.** The group that was not named had to have a leader.

**Fix.** Sequencers that all answer and are all empty pass, and the plan says that they are rebuilt.

**Cost.** None.

**Tests.** `recover_needs_empty_sequencers.py`.
