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
| **The same, with the date of the folder's listing** | Every folder that can reach an exchange has a listing, and the log signed its time. No message changes |

**The rule.** From format level 3, the log takes a named sweep of any era, if it is as of a time since which no id has been forgotten. The sweep then takes effect wholly and once.
A command's first copy now counts too, which saves the round trip in which it was refused for lack of a clock.

**Cost.** A cancel that ended as `unknown` can take effect as late as its exchange comes back, and then ends what was placed meanwhile at another. A daemon's own retries already did that.
A standby that alone had heard a sweep kept it for as long as its orders stood, and would now have ended all newer ones at a change of leader days later. So a member drops a sweep after a minute or two in which the log ran.
A break does not bound the date, because outages end in breaks. So whoever has kept a sweep that a restore lost can have it taken once more.

**At format level 2.** That log must decide as 0.6.0 does, and takes every repeat. So the desk reads the id first, as 0.6.0 did, and waits a second at most. Unlike 0.6.0, it does so for a program's own orders too, which costs a maker one round trip during the upgrade.
A desk learns the level only by a round trip, so it goes by the seventh rules, which start after the level is raised.

**What is left.** The log still refuses a late sweep from a folder whose last listing is older than the horizon. That takes 2^27 ids, or the rise to level 3, since the folder's last use.

**Tests.** `a_sweep_that_an_exchange_has_kept_through_an_outage_ends_all_earlier_orders_and_only_once`, `the_repeat_of_a_sweep_ends_no_later_order_at_the_second_level_either`,
`m23_a_named_sweep_is_taken_however_late_if_the_log_would_remember_its_id` and `a_standby_keeps_a_named_sweep_through_an_outage_but_not_while_the_log_runs_without_it`. Each failed without the change.
