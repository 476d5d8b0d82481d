# A ledger that had once gone back warned of it at every start

**Found by.** A model, by reading.

**Cause.** A replica marks its disk when its group starts on old copies, and keeps the mark until its machine has dealt with the loss. Only the sequencers ever said that they had.
A marked replica also stops noting what it applies, so it could not have told a second loss from the first.

**Fix.** A ledger replica drops the mark once it is ready.

**Test.** `a_ledger_that_has_gone_back_does_not_stay_marked_as_an_old_copy`.

**Cost.** None.
