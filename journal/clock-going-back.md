# Following a log whose clock has gone back

A model found this by reading, and another reproduced and fixed it.

## The problem

A desk ordered the log's answers by their times alone. A log that is ahead, and is then rebuilt or restored under corrected clocks, goes back. Desks took its answers for old ones, listed lost orders and could place no new ones.
This was the fifth bug from the belief that the log's clock cannot go back. Each earlier fix had kept more of that clock on the ledger.

| Option | Verdict |
|---|---|
| The ledger's replicas keep the log's latest time, beside the count of breaks | It is as stale as its last telling, and a restore of the whole site loses it. The wrong date would also outlive the rebuild |
| Order by the era's count of breaks, and then by time | That count is lost with the site too, the eras of 0.6.0 are random, and a stored time names no era |
| Each rebuild begins a cycle | A restore that nobody notices would not |
| **A reply comes after its request** | Chosen. No loss of data can undo that order. It needs no new message or record, and works with a cluster of 0.6.0 |

## The rule

A request names the era that its desk knew, and has a nonce that no other start uses. A reply from another era is therefore from a later one, whatever its time.
The desk then takes that time, ignores the old era, and doubts each order that it last saw in the log's future. A start does the last with its first reply, which covers the times in its folder.
An answer from another era with an earlier time makes the desk send a read, so an idle daemon notices too. That costs a few reads around each break.

A node that replays an answer from a lost era can mislead a new start until its next reply. It could always keep answers from it for as long.

An exchange had the same belief in one place. It remembers a sweep for two minutes, and turned its trader's orders away if that sweep's date was now in the future.

## What this makes possible

The cycle is in the charter only so that a rebuild cannot return to an earlier one. Wallets of this release no longer need that, so `set-date-back` could be a plain command to the sequencers, with no decree.
The cycle itself could go only if the table's timers, marks and stored outcomes could take a step back too. Neither was built.

**Tests.** `rebuild_takes_clock_back.py`, `a_desk_follows_a_restore_that_takes_the_clock_back_whether_or_not_it_was_running` and `a_heard_sweep_bars_no_new_order_once_the_logs_clock_has_gone_back`.
