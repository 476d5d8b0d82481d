# Three of 1,000 simulator seeds that resize a group failed

A campaign of the [simulator](../simulator.md) found them, and a model traced them. None lost a receipt or gave a wrong answer.

**99533074586: the leader kept losing its lease.** The founders' links to each other were slow and overloaded, and two newcomers with quick links came and went. Trades were still refused as `no_quorum` 12 s after that.
A leader sized its appends by the widest window of any member that it had fed in the last 20 s, even one with no vote or one that had left. An append is acknowledged only as a whole, so the slow voters' answers came too late for the lease.

**Fix.** It goes by the widest window that a quorum has. Of seven draws of that schedule (`--luck`), six failed before. On the next build none of eight did, but on a later one four of seven failed, for the second cause below.

**Cost.** A learner or a fifth member on a quicker link gets appends of the majority's size.

**Test.** `a_value_counts_only_if_a_quorum_reaches_it`. The seed itself was a test too, until it showed the second cause.

**The same seed, and open: the majority that is left is far behind.** While the newcomers vote, the group commits at the pace of their links, and two founders come to need a snapshot. They still report that they are ready, so the leader logs the step that removes the newcomers.
Nothing commits until a snapshot has crossed a slow link, which took 14 s in the draw that was traced. The resize then ends after the burst's planned end, and the simulator offers the burst's load again, which is why it also reports refusals by a healthy cluster.

**Not tried.** The step could wait until a majority of the remaining voters has nearly all that is committed. Trading would go on, but the removal would not end while the overload lasts, and `cluster remove` would have to say why.

**Test.** `trading_goes_on_when_an_overloaded_group_loses_the_members_with_quick_links` plays draws until one fails, and is expected to.

**99533074178 and 99533074950: the run was too short.** Every trade that met a healthy cluster got a receipt, but only 28 did, and the check wants 30. A resize waits until every member is back, and another fault had kept one down past its own time.
In each seed the resize ended about 3 s after the last node was up and had its links. The calm was counted from the planned end of the storm, so little of it was left.

**Fix.** The calm now begins when the resize ends. The old check also limited how late a resize could be, to about 6 s after the storm, depending on how many trades were drawn. That is now a check of its own, which counts from when the other faults really ended.

**Test.** `a_resize_that_must_wait_for_the_storm_to_end_is_followed_by_a_whole_calm`.

**That bound could be skipped.** It applied only if the resize's record was the last, which the simulator judged by counting records. A fault that closes the cluster leaves two, so beside one the count never matched. It now counts episodes.
Seed 99533074178 then took 6.2 s. A newcomer had waited 4.3 s of them on a forgotten connection, which a node gives up only after 5 s of silence. So that fault now counts as ending 5 s after its record, which loosens the bound beside it.

**99545404034: a moved replica knew nobody.** The ledger grew by two members and lost two founders. The simulator then moved the third founder, with an empty disk and the settings from before the resize.
It called the two that had been removed, and the newcomers called its old address, so it waited for good. This was the simulator's mistake, as `veil cluster replace` writes the current members into the new folder. The simulator now names the newcomers too.

**Test.** `a_replica_moves_after_the_other_founders_have_been_removed`.
