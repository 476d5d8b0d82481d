# Telling operators and watchers the truth

Release 0.2.0 kept its promises under faults, but misreported what had happened. With every sequencer down for 58 s against a
50 s deadline, bond was burned while `veil_late_batches_total` stayed 0. With the ledger stalled for 56 block times, a batch
that met its deadline was counted late. Sequencers on an old backup blamed the ledger, and three ledger replicas died together
of full disks with no warning.

## Lateness is the ledger's to count

| Option | Fault |
|---|---|
| The sequencer's clock, as before | It starts again at a restart, and runs on while the ledger stalls |
| The height at which a sequencer first sees a batch included | Wrong if it was down at that block. The count is also lost at a restart, which is when batches are late |
| Ask the ledger for each final batch | Exact, but reads every batch again, and has the same gap at a restart |
| A counter in the chain's state, next to the burn | Eight bytes. **Chosen** |

The metric is absent until the ledger has answered, since a 0 followed by the true count would page. For the same reason a
ledger replica exports nothing about the chain while it replays its log. The auditor uses the chain's own deadline rule on the
batches that it replays, and reads the bond from the replayed state.

Admission still uses the clock as well as the height, because refusing too early is safe. Only what is *reported* changed.

`veil receipt` and the page share one function. The page had gone back from "overdue" to "on its way" because it asked whether
the batch was included before it asked when. With no leading sequencer the page cannot know what was promised: receipts in an
open batch are in no list. It now says "unknown", where it said "none".

## Old backups

Sequencers are behind when the ledger's head has more batches or nullifiers than their log. Comparing final batches alone, as
before, leaves two holes. For three blocks the missing batch is included but not final. And an old copy seals its open batch under
the number that is taken, after which the counts of batches agree.

The first rule for the opposite case, a ledger on an old backup, compared final batches only once the ledger's height had caught
up, and heights before that. Reading it again showed ten blocks in which neither held. It now compares the batches that the log
calls final with those that the ledger has *included*, which a slightly stale view cannot get wrong.

Old sequencers could in principle rebuild their state from posted data, since notes and nullifiers are public. That was not
built. It would void every receipt after the last settled batch, so it needs a decision by the operator, and a design of its own.

## A follower takes writes

| Option | Fault |
|---|---|
| Redirect the client | Every client needs the logic, and the leader's address may be one that the client cannot reach |
| Forward inside the replication layer | Would change the sequencer's path too, where the extra hop matters |
| Call the leader's public service as a ledger | One more hop for a wallet. **Chosen** |

The follower charges the client's rate limit, and the leader does not charge again. A write from a ledger is never passed on, so
there are no loops. A sequencer is still sent away: it would otherwise stay with a follower, and every post would cross the
network once more.

## A ledger short of disk

Free space differs between replicas, so it cannot be part of the replicated rules. The leader refuses before it proposes. Its own
disk is not enough to go by, since two followers with smaller disks take the quorum with them, so replicas ask one another four
times a second. Stopping blocks was rejected: an empty block takes well under a kilobyte, and owners need blocks to leave.
Refusing everything at one threshold was rejected because it makes every batch in flight late. Hence three steps: trades, posts,
and then all writes.

The tests move the reserve and do not fill a real disk.

## Memory

The allocator keeps freed memory for an hour, and the suspicion was that this counts as used. It does: after 256 MiB was freed, over
200 MiB stayed resident. Subtracting it from what is used would be wrong, since the kernel cannot take it back either. So a node
purges the allocator when memory is low, and keeps the speed otherwise. That takes one `unsafe` call.

Limits now come from the process's own control group. That change follows the library's source, and was not run under systemd.

## Too old a CPU

The check is compiled for the new CPU too, so it could itself die. A handler for the signal was rejected, as it may fire hours
later and cannot tell this from a crash. The check reads CPUID with plain tests, and writes a constant string. Under QEMU as
`qemu64`, 0.2.0 ended with an illegal instruction. This build names the missing instructions as `qemu64`, Nehalem and Haswell.

## Alerts and advisories

`for: 1m` on a series for each reason started again whenever the reason changed, so refusals in 71 of 71 samples never paged. The
rule now asks whether the leader refused for half of two minutes.

`cargo deny` needs the RustSec database for advisories, and not every machine can fetch it. A copy in the repository would go
stale and still pass. The check is skipped with a notice only when the fetch fails. It could not be run where this was written.
