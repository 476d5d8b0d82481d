# Running the order table in the sequencers

A model built and tested this. [The specification](../docs/spec/orders.md#what-a-sequencer-does) says what a sequencer does. Nothing here was timed
in a running sequencer. The figures are those of [the table alone](order-table.md), or estimates from them. [A later entry](order-log-speed.md) has the timings.

## The problem

The table was built as a state machine with no I/O, and tested against a log in memory that commits at once, never loses its leader and has batches of no
size. A real sequencer has one core thread with 11 µs for a fill, snapshots, an inbox of exits, leaders with wrong clocks, and exchanges that it cannot trust.

## Decisions

**A second copy of the table follows a transcript.** A snapshot and an exchange's image each read every row.
This has since been replaced. There is one table, and both are read from [a frozen copy](../docs/internals/sequencer.md) that shares its unchanged rows.

| Option | Cost |
|---|---|
| Read the core's own table | A million rows take 1.5 GB, so receipts would stop for about a second at each snapshot. Any member could cause a shorter stop by asking for an image |
| Copy pages on write | The design's prototype went from 6 to about 10 µs a fill |
| Send the keeper each changed row | A second description of every change, and the sweeps, timers and ended ids would each need one too |
| **Apply each entry again on another thread** | Twice the memory, and about 9 µs a fill of another core |

The copy has no notes or nullifiers. The core writes down each answer that it gives the table, mostly single bits, and the copy is given those again. So
there is one piece of code for what an entry does. The design had the keeper hold the copy. But the keeper puts its work off for up to 1.5 s and runs
in the background, and a member that starts cannot trade until it has its image. So the copy has its own thread, the *clerk*.

**A fill is executed in full only when someone needs its legs.** The open batch holds the table's short `Trade`. The keeper executes a batch's fills together
in vector lanes, and a snapshot stores them as the checked actions that it always had. So the batch files and the open batch kept their formats.

**The inbox goes before an entry that could fill the batch.** A batch that fills up takes the waiting exits, and one of those could spend a note whose fill is
judged and not yet placed. The first plan was to seal such a batch and leave the inbox for later. But under load nearly every batch fills in the middle of
an entry, and the next then starts with actions. So deposits and exits would have waited until 4,096 had gathered. Now such a batch is sealed short by at most one entry.

**Replicas find exits by themselves.** Each notes the held keys that its inbox has reached, and adds them to the next entry. A leader that logged
them would need to know which ones its predecessor had logged.

**Ended ids stay in memory until the clerk has stored them.** The table's own minute of memory would do on a leader. But a replay passes a minute of the log's
clock in much less, and would have had to wait for the disk by that clock.

**An old log is no proof of a loss.** Fences take a log that is ten minutes old for a backup, as a needless fence costs little. Ending every order for the
same reason would break the promise that a power cut loses none. So only a rebuild, `trust-disk`, or a batch or receipt that the log lacks ends the rows.

**The leader does not trust its wall clock.** With the wall clock in each entry, a new leader an hour ahead would fire every timer, and the log's time would then
stand still for an hour under the next. With a steady clock alone, a machine that was suspended overnight would misdate fills for ever. So the leader steers by
1%, and steps only as far as the ledger's replicas agree. At a break it takes the wall clock. The ledger's time was weighed there and dropped: after a power cut
its latest block is old, and the clock would jump again under the first new orders. It now [asks the ledger's replicas](bugs/clock_ahead_at_break.md).

**A listing comes from an entry of its own.** The time of the last entry would tell anyone when the last order was placed. For the same reason an exchange hears only
of regular beats, and of entries that concern it. Calls that arrive together share an entry.

**Orders may rest while trades are refused.** The table declines every order in a parcel that the leader marks as refused. Marking every parcel would have stopped makers from
replacing their quotes whenever proving fell behind. So the leader marks only parcels with a fill or a move, unless it is short of room or winding down.

**A member's silence is counted in the leader's own steps.** By the clock, a sequencer that paused for 300 ms would depose every exchange's leader as it woke.

**The markets' rules are also kept outside the data directory.** At first a return to a backup lifted a halt, which 0.4.0 had promised that it never does. A model
that reviewed the changed tests found that. The operator's commands could set the rules again, but new orders go on after a break without waiting for the operator. So each replica
keeps a copy with the time of its last change, and a leader whose log is older logs it first.

**A row gives the time of its first fill.** That fill posts no time, so a wallet that was away dated it by its batch, which `fill_dated_by_its_batch.py` found to be 12 s
early. A stored id has room for only two times. Nothing read the time of opening, so the first fill's replaces it. The desk reads an unfilled order that has gone from its list before it fetches its legs.
A pushed fill also carries its time, on the exchange's word. Without that, a daemon that was frozen for 20 s dated 21 of 40 fills by its waking.

**A closure weighs two inbox entries in the estimate of proving time.** The ledger and the batch already counted it so, and settlement counted one. No limit or price
depended on that estimate.

## Open

- The core looks up each fill's two nullifiers, and each new order's nullifier and id, in the stored sets. Swaps have workers do that beforehand. Once those sets outgrow
  memory, each look-up is a read from disk on the core's thread. The target of 10 µs a fill for the whole core has not been measured.
- The leader reads its own entries back from the log, and so prepares each order twice.
- A cancel that comes through another exchange is not shown to the row's exchange first. Holding it would stall the carrier's parcels.
- Nothing limits the rate of an exchange's useless commands, or of its images.
