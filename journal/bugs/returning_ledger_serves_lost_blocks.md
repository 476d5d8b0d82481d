# A returning ledger replica served blocks that had been given up

**Found by.** A model, while it looked for more of [the cold parts' mistake](given_up_cold_parts_served.md). It reproduced this on real processes.

**How it showed.** The ledger had gone on from an old copy. An absent replica then started, and while it waited for the others, it gave a header of the old history as final.

**Cause.** Reads of final history skip the read barrier, as that history never changes. That is untrue of a disk that has not rejoined.

**Fix.** Those reads wait at the barrier until the replica has caught up once.

**Test.** `tests/repro/returning_ledger_serves_lost_blocks.py`.

**Cost.** A replica that restarts while its group has no majority serves no history.

**What remains.** A replica that kept running, and is cut off while the operator gives up its blocks, serves them until it hears from the group. Only a barrier on every read would stop that, and then no history could be read without a majority.
