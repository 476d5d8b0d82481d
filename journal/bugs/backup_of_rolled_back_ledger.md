# A backup of a ledger that had gone back replaced the good one

**Found by.** A model that did not write the code.

**How it showed.** The ledger ran on a copy from after the last backup. The next backup succeeded, and could not be restored.

**Cause.** The ledger was compared only with the earlier backup, which it continued. `ledger export` checked nothing.

**Fix.** A backup asks the leading sequencer each time, and declines if that finds either group behind the other or has seen a later final block. It also declines while a gateway, builder or exchange misses final blocks. An export asks those too, and asks the ledger for the last block of the file that it would replace. A first version compared the two files, and by reading would have called it a loss when a later export had overtaken this one.

**Cost.** Each backup makes a few more calls, and takes up to a second longer while one of those nodes hangs. An export reads the old file once. No later blocks are saved while the sequencers are behind the ledger.

**Tests.** `backup_of_rolled_back_ledger.py`, `export_of_rolled_back_ledger.py` and `groups_that_disagree_replace_no_backup`.
