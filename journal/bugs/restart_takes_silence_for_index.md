# A rolling restart took a failed read for a whole index

A model found it by reading, and a unit test shows it.

**Cause.** `cluster restart` waits for each ledger replica's index by reading its metrics. A read that failed ended the wait, and so did one without the number, which a replica leaves out whenever it is not ready. Every replica could then lack its index at once.

**Fix.** Such a read is repeated. After 30 s with no progress, the command warns that it cannot tell, as it warns of an index that stands still. It does not wait for a release that has no such number.

**Cost.** A replica whose metrics are closed to the command holds the restart up for 30 s.

**Test.** `a_restart_waits_until_the_index_has_every_batch`.
