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

**That it lasted is fixed.** One number was both the table's clock, which must never go back, and the date of each order and fill. Now the date is that number modulo 2^44 ms, which is a *cycle* of 557 years.
`veil operator orders set-date-back` steps the clock forward, to the true date in the next cycle. Every node and wallet already copes with a step forward, and each stored time carries its own offset, so no message or record of orders has a new field.

Five things needed more than that.

- The horizon starts again, and a desk drops one from an earlier cycle. Otherwise every old date would count as after it, and a forgotten id would be placed again.
- A stored outcome has room only for dates. It is read as the last time that had that date.
- A mandate's expiry is made from its order's date, so it takes the order's cycle too.
- A rebuild or a restore would return to an earlier cycle, and wallets would ignore its answers as old. The first design missed that. The second kept the cycle in a file beside each ledger replica's genesis, which no backup or export held (`restore_loses_cycle.py`).
  Now it is in the charter, and the command is a decree. A leader steps into the final charter's cycle, so the command, a rebuild and every restore take one path, and the sequencers have no call for it.
  A ledger can lose the cycle only with final blocks, after which wallets are restored from their phrases anyway.
- A cancel of all in an outage is dated by its machine's clock, which knows no cycle. At first the folder kept the last one that it had seen, which failed for a folder that had not run since. Now nodes read such a date in their own cycle.

**Cost.** The command needs the governor's keys and a final block. It ends every open order, as their deadlines are signed in the old cycle. Fills from before it keep their wrong dates, since the chain has those.
An id that was dated by the wrong clock is remembered like any other. If the log has lost it by the time that its date comes true, a repeat passes for new.

| Not chosen | Why |
|---|---|
| Each entry says how far the clock is ahead of the date | It would keep open orders. But it changes the entry, the signed moment, the outcomes of ended orders and the wallet's records, as each stored time needs the offset of its day. It needs the ledger's memory too. It was not built |
| A break sets the clock back | Desks, exchanges and wallets' records order everything by time alone, across eras. Each would have to compare eras first, and stored times name none |
| The cycle is a file in the ledger's `data` | An older copy with a later export would still lack it, and backups and exports would each need a new field |
| The leader starts a cycle by itself, when its clock and the ledger's are far behind the log | A boot with clocks that are behind looks the same, and ends no order today |
| The clock returns faster than at 1% | Cancel timers and deadlines would run long by as much, which risks money to mend a display |
| A wallet shows no time later than its own clock | A wallet whose clock is behind would misdate sound fills, and one that was away would still be wrong |

A rebuild under corrected clocks [takes the log's clock back](../clock-going-back.md) without this command.

**Test.** A model wrote `tests/repro/clock_ahead_at_boot.py`. Without the fix, it shows a fill that is two days ahead after the clocks were corrected, and a true date that fails as `too_old`.
