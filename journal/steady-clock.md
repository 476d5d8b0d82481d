# A replica follows no step of its clock

## The problem

A model's script put the replicas' clocks two days ahead for 12 s, and every resting order expired. The log's time stepped to any time that both the leader's clock and the ledger's had reached, and one bad time source moves both.
The step also ended guards, quotes and timers, and misdated every later fill, since the log's time never goes back.

## What is built

Sequencers and ledger replicas have a `SteadyClock` in place of the machine's clock. The rules for the log's time did not change, because both of its inputs are now steady.

| Case | What keeps the time |
|---|---|
| The clocks step under running replicas, with or without a change of leader | The machine's uptime |
| A replica restarts during the step, or all of them do | A note in `/dev/shm`, which has the time of the boot |
| Ledger replicas reboot in turn | Each takes its group's median when it has heard two others |
| A sequencer reboots and leads | The log steps no further than the ledger's time |
| A machine sleeps | The uptime counts that, so the log still steps when it wakes |
| A sequencer boots with a wrong clock, which is then corrected | It takes the machine's time once the ledger has that too |
| The step was right | The operator deletes the note |

## Weighed and dropped

| Design | Why not |
|---|---|
| The log never steps unless there was a break | A stop of all sequencers need not be a break, and the log would lose the whole outage. Offers, invoices and blocks would still follow the step |
| Bound the step by the ledger's height | A ledger that stops with the sequencers makes no blocks |
| Follow a step once it has lasted an hour | A bad time source can last longer, and expired orders do not come back |
| An anchor in each process, with no note | A restart during the step would follow it |

The price is that a right step needs the operator, as after a virtual machine was paused. Until then dates lag, orders last that much longer, and request ids with a date can be refused. An alert pages for it.

## A group that boots under wrong clocks

If most ledger replicas and the leading sequencer have all rebooted, only their clocks say how long they were off. In one past they were off for two days. In another they were off for a minute, and their clocks gained two days. They see the same in both.
A one-day order must not trade in the first, so it expires in the second too. That costs its owner a place in the queue, and no funds.

After such a boot the operator can [set the date back](bugs/clock_ahead_at_break.md#when-most-clocks-are-ahead). The other sequencers are not asked, although they may have run on. That would only raise the number of clocks that must be wrong.

## Tests

`clock_step_empties_book.py` steps the clocks of every node and daemon. Scripts that need a replica with a wrong time now impose it as an operator would.
