# Receipts went on while a disk hung that their batches needed

A model that did not write the code saw it twice on real processes. With the only builder's disk hung, trades got receipts for 30 more blocks. By reading, it found the same of a leader whose `data_dir` hangs apart from its log.

**Cause.** Nothing touched the disk until the next batch was sealed, and the builder was then given a whole budget to build it. Nobody waited for the sequencer's batch files at all. The checks of free space would hang too, and keep their last answer.

**Fix.** Both nodes sync a byte to their disks every 2 s. After 8 s without an answer the disk counts as full: the leader hands over, another builder posts, or trades are refused. The node is not ready, and says why. Such a builder still settles what it has built.

A poster with no room also ranked equal with one that had room for under a million trades, and so stayed. It now gives way to one with twice its room.

**Tests.** `tests/repro/hung_disk_gets_receipts.py`, `nothing_is_measured_from_when_a_disk_hangs_until_it_answers` and `among_builders_that_are_short_of_disk_the_lead_goes_to_one_with_far_more`. The script also pauses a prover, which the status called `up`.

**Cost.** Two small syncs every 2 s for each builder and sequencer. Receipts go on for up to 11 s of a hang.

**Weighed and dropped.** Timing the builder's own steps would take a starved builder for a hung one, and shows nothing while a batch is open.
