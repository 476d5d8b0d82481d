# A rollback that was noticed late lifted a halt

A model found it on real processes at 6509d22. An exchange's data went back to a snapshot from before `market --halt`, its keys did not, and its gateway started after it. The market traded.

**Cause.** The saved rules were restored only if the loss was known at once. By the late verdict, the log's rules had replaced them.

**Fix.** If a gateway is silent at the start and the leader has saved a halt that the log lacks, the members vote on the rules as for a copy. A member saves them once more as it stops.

**Test.** `late_gateway_lifts_halt.py` and `clean_restart_undoes_resume.py`.

**Cost.** An exchange that dies within a quarter of a second of `--resume`, and starts before a gateway, is halted again, with the tick and lot that it had then.

**What failed.** At first a clean stop did that too, which another model showed.

**What remains.** Without a lost halt, a late verdict leaves the snapshot's tick, lot and least value. To vote at every start with a silent gateway could undo a change that a whole log has.

**Since the order table.** Market rules are in the sequencers' log. So `late_gateway_lifts_halt.py` lost its trigger and was deleted. `tests/repro/halt_lifted_by_new_log.py` checks the promise. `tests/repro/clean_restart_undoes_resume.py` kills the exchange, and also checks that it trades.
