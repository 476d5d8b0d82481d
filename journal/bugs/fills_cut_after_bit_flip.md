# One flipped bit deleted a daemon's later fills

Found by a model, testing the released code on real processes.

**How it showed.** The daemon cut its record at the damaged entry without a word, and gave the numbers to other fills. The log of quotes forgot request ids in the same way.

**Cause.** Any entry that did not open was taken for a torn end.

**Fix.** Beside each growing file is a mark of how far it was synced, as for a replica's log. Only an unfinished last entry past that mark is cut. Anything else is named as damage, and the file is left alone. Commands that only use the record as a shortcut go on without it.

**Tests.** `tests/repro/fills_cut_after_bit_flip.py` and `a_synced_record_that_is_flipped_zeroed_or_cut_is_named_and_the_file_is_left_alone`.

**Cost.** One more small write after each sync. The mark is not synced itself, as one that lags is safe. A copy of a folder that is taken while it is served may be refused as damaged.
