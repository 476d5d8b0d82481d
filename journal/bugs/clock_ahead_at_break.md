# A sequencer's wrong clock moved the times of orders and fills ahead for good

Reasoned by the model that built the order table's clock, and shown on real processes by another.

**Cause.** Only a clock can tell how long a break was, and the leader believed its own. The log's time never goes back, and it returns to the true time at only 1%.

**Fix.** At a break the leader asks each ledger replica for the time of day. It takes the earlier of its own and the middle one of those. So one rule now holds everywhere: the log's time steps only to where
both the leader and the ledger are. A leader whose clock is ahead also stops running fast once it is 15 s past the ledger's latest block. Before, it gained 36 s an hour for as long as it led.

**Tests.** `tests/repro/clock_ahead_at_break.py`, and `a_wrong_wall_clock_moves_it_only_slowly_unless_the_ledger_agrees`.

**Cost.** A break takes 250 ms longer while a ledger replica is silent.

| Not chosen | Why |
|---|---|
| The time of the ledger's latest block | After a power cut it is old. Waiting for the next adds up to 12 s to each start, and any time while the ledger stalls |
| The other sequencers' clocks | A group of one has none |
| Letting the time go back at a break | Terms, sweeps, timers and every desk's view of the log are ordered by it |

## When most clocks are ahead

Running replicas [follow no step](../steady-clock.md). But if the leader and most of the ledger boot with their clocks ahead, the log's time follows them. That has two parts, and only the first is a limit.

**No design prevents the step.** In one past, every machine is off for a year. In another, they are off for a second, and their clocks gain a year. The nodes see the same in both. Fills must get the clocks' date in the first, so they do in the second.
Asking more clocks only raises the number that must be wrong.

**That it lasts could be fixed.** One number is both the table's clock, which must never go back, and the date of each order and fill.

| Design | Price |
|---|---|
| Each entry also says how far the clock is ahead of the date | This is the one to build. It changes the entry, the signed moment, the time that a fill posts, the outcomes of ended orders and the wallet's records, all in the order path |
| The clock returns faster than at 1% | Cancel timers and deadlines would run long by as much, which risks money to mend a display |
| A wallet shows no time later than its own clock | A wallet whose clock is behind would misdate sound fills, and one that was away would still be wrong |

None was built, so it stays among the known issues.
