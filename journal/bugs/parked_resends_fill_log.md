# Resends that fell due together held up receipts in a slow log

Seed 1124 of the simulator broke `NoQueueStands` in 5 of 64 traces, which were drawn with `--luck` on several builds. A model traced it.

**Cause.** Actions that wait at the leader for their inputs use no credit, so a whole pile of resends can come to wait there. A second later, about a hundred fell due together. The refusal of a resend goes through the log,
and on a link of 0.5 Mbit/s those took 2 s, with every new trade behind them.

**Fix.** While the oldest entry has waited over 250 ms for the log, such a resend is refused only if fewer than 16 refusals are on their way. The others are answered "unknown", as those past 128 always were. Nothing changes
while the log keeps up. Seed 1124 then passed in all of 32 traces, which is too few to rule out chance.

**Wrong guesses.** The stall came just after a batch was sealed, but these builders take no batches over the links. A gateway had four times its least credit at the leader, so we had refusals earn none in an overload. One trace of ten still failed, and that was taken out.

**Test.** `parked_resends_that_fall_due_together_do_not_fill_a_log_that_is_behind` in `veil-sequencer`.

**Cost.** On a slow log, a client that wants each of those refusals must send its actions again.
