# A cancel of all that comes late

A model made this design, and checked it in the simulator and on real processes.

**The problem.** A cancel of all could take effect in part. Its command died in an outage, and the log later refused the exchange's copy as stale. The exchange ended the orders that the folder had seen, and the log kept no trace.
So the other orders traded, and a repeat ended later ones. `repeated_cancel_all_after_outage.py` showed the second.

**The cause.** The log refuses an old request because it could not tell it from a replay. But it stores the id of a named sweep, so that reason does not hold for those.

| Option | Result |
|---|---|
| Note a stale sweep's id, and let its repeat end only earlier orders | Not built. An id's outcome is written once, and a fence would need the serial of that time. A quote that was signed anew meanwhile would outlive a cancel that is `done` |
| Let a sweep cover only the orders from before its date | Not built. A date from a slow clock, or from before another device's order, leaves orders open after `done` |
| Take every named sweep whose id is unknown | A dishonest node could replay each sweep once its id is forgotten |
| The same, with a date from the exchange | Only a leader has a signed time, and there is none in an outage. That was our first plan |
| The same, with the date of the folder's listing | Built, and replaced. A sweep that lay at a hung exchange [ended orders that were placed long after it](bugs/late_cancel_all_ends_later_order.md) |

**At format level 2.** That log must decide as 0.6.0 does, and takes every repeat. So the desk reads the id first, as 0.6.0 did, and waits a second at most. Unlike 0.6.0, it does so for a program's own orders too, which costs a maker one round trip during the upgrade.
A desk learns the level only by a round trip, so it goes by the seventh rules, which start after the level is raised.

## Sparing later orders

A late sweep should end only what its owner had asked for before it. Each ticket already says when that was, so the sweep needs such a date too.

| Option | Result |
|---|---|
| The exchange says when it heard the sweep, and the log spares later rows | Not built. A dishonest exchange could use up the id with an early date, so the owner would get `done` while orders lived. An exchange that hangs with the sweep unread would date it too late |
| The wallet dates it, and the log spares later rows | Not built. A slow clock does the same harm |
| The log remembers each trader's last sweep | Not built. It needs more state, and helps only an owner who has cancelled again |
| **The wallet dates it, and the log refuses it if a later row is open** | A sweep that the log takes still ends every row, so no date can make `done` untrue. No message and no stored state changes |

**The rule.** A desk dates a sweep by the log's clock, or by its machine's until it has heard the log. From format level 3, the log takes a named sweep of any era and age, unless it is over 5 s late and would end a row that was asked for after it.
The 5 s let a trader get out while another device keeps placing. A refusal bars no id. A desk whose call still waits signs again with the log's time, and one whose call has ended cancels only the orders that it had.
An exchange ends its orders from before the date, as it does after any refusal. This needs no horizon, because a replay whose id is forgotten finds only later rows or none. So the listing's date went.

**What is left.** [The limits](../docs/limits.md#commands) have it: a refused sweep's rerun counts as its first run, a command in an outage relies on its machine's clock, and a late sweep turns away an order that is on its way just then.
A trader with over 65,536 rows gets no late sweep from the log, since the table has no index by date. Its exchanges still end their earlier orders.

## Clocks that are ahead

A command in an outage dates its sweep by its machine's clock. If that is ahead, a late copy also ends the orders within the lead. For a copy that waited unread, nobody has a better date. For one that an exchange has read, that exchange has.

| Option | Result |
|---|---|
| **The exchange says when it read the sweep, and the log goes by the earlier date** | Built, as the command `HeldSweep` of format level 3. It is sent only for a sweep that is dated ahead, so all other entries are as they were |
| The exchange keeps such a sweep from the log, and ends its own earlier orders | It needs no new command. But only the log knows whether the sweep is a repeat, which must end nothing |
| An exchange drops a sweep that is dated ahead | The orders that its owner wanted to end would trade after the outage, which is worse |
| The folder remembers how far its clock was ahead | It fails a new folder and a clock that has stepped since |

A standby's book stands still between entries, so the held sweeps have a clock of their own. A member that started in the outage has no time of the log at all. So each member keeps a sweep's age, and counts back from its latest estimate.
At first it dated the sweep once, by its first image. A model then found that an image can be from before the outage, which made the date early by the outage's length. The log refused the sweep, and the last orders stayed open although every clock was right (`held_cancel_misses_recent_order.py`).

We first thought that an early date gives a dishonest exchange no new power. But it can now have a sweep refused at once, and a desk sent each new signature to that same exchange first. A desk therefore sends a sweep that was refused through a gateway too. No test plays that liar.

`fast_clock_cancels_later_order.py` and `a_sweep_from_a_fast_clock_spares_the_orders_that_came_after_an_exchange_had_read_it` showed the bug.

**Tests.** `a_sweep_that_an_exchange_has_kept_through_an_outage_ends_all_earlier_orders_and_only_once`, `the_repeat_of_a_sweep_ends_no_later_order_at_the_second_level_either`,
`a_sweep_that_comes_after_its_call_has_ended_spares_later_orders`, `a_sweep_from_a_wrong_clock_ends_all_orders_and_bars_no_later_one`,
`m23_a_named_sweep_is_taken_however_late_unless_a_row_was_asked_for_since` and `a_standby_keeps_a_named_sweep_through_an_outage_but_not_while_the_log_runs_without_it`.
