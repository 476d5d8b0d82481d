# Fault testing

All figures are from a 32-core machine that was shared, at load averages of 25 to 215. No schedule here cut real power.

## Design

The checker reads files and nothing else, so the same code judges a run on other machines. It is split in two: reading
needs the product's decoders, verifier and recovery scan, and judging is arithmetic on plain numbers. `veil load` gives
its own verdict as well, and a schedule needs both.

Blocks are 2 s. Dead connections take up to 5 s to notice whatever the block time, which would be a third of a scaled
outage at 1 s. That was reasoned, not compared. A schedule has one storm of 15 blocks, because the deadline covers one
outage of that length and no more.

`--operator-funds` was not used for the dry account: when it runs out would depend on the size of proofs. The scenario
moves the funds away with the operator's key at a known time, so the checker can demand refusals from then on.

## Can it see a real bug?

Besides the defects planted in the record, five `old-disk` schedules ran with `trust_disk = true` on every replica,
which turns safe rejoining off.

| Variant | Result |
|---|---|
| 3 sequencers, leader down | Caught: 145 receipts lost, 14 retries answered differently, 520 wrong balances |
| 3 ledgers, leader down | Caught: a replica's height went back |
| 5 sequencers, leader down | Passed: a third copy survives |
| Leader up, twice | Passed |

## What it found

Of 121 schedules that ran to their end while the harness was being built, 112 passed. None lost a receipt, settled a
nullifier twice, minted value or leaked a secret. Seed 71 failed by the collapse below, and passed after its fix. The
other eight failures are in the next section.

**An operator whose account ran dry could not be refilled.** This came out of writing the scenario. The only command
that paid another account was a withdrawal, which needs a receipt, which a dry operator refuses. `veil ledger fund` is
the fix.

**`veil load` collapsed under overload.** Its refusals took up to 100 s, while probes sent at the same moment were
answered in 1 to 25 ms. Once the tool fell behind, answers queued behind every unsigned trade. It built all of those on
an action that was already refused, and then signed them all again.

| Tried | Result |
|---|---|
| Blaming `parking_lot`'s fair hand-over, and using the standard lock | No change: about 40,000 trades unanswered either way |
| A semaphore on signing | No change: a permit was never held across an await, so nobody waited for one |
| The semaphore, and a yield while holding it | With two schedules on 5 cores, signing to answer fell from about 10 s to 13 to 143 ms |

The cluster adds to this in one way that was left alone. While admission is open, a trade that builds on a refused one
is refused for its unknown note and not for the overload, which invites an immediate retry.

## Failures that came from the machine

These are counted here because they were real runs, and no limit was changed for them.

| Runs | Failure | Cause |
|---|---|---|
| Seeds 24, 34, 50 and 62, with every process in one session | Healthy trades refused. In seed 62, five breaches of the deadline, the first by 3 blocks | In the two that were examined, provers got a tenth of a core or less: one 0.5 s proof took 16 s. Seed 62's files were deleted unread |
| Seeds 24, 50, 24 again and 102, all overloads | Healthy trades refused after the overload. The first two also had the collapse above | Provers got 0.5 to 0.75 of a core, and admission followed the speed that it measured |

Proving threads run at the lowest priority, and Linux shares cores out by session. So each node now has a session of
its own, and a campaign runs overloads last and fewer at a time. An overload alone passed in two runs of five since
then (seeds 24 and 180), so it had to be shown on quiet machines, as it was in the campaigns below.

## A rule that was wrong

The first rule called a cluster healthy 5 s and 3 blocks after any fault. When a second fault meets an overload's
backlog, receipts pass half their deadline, and admission is then required to stay shut. The first replacement excused
every refusal until that backlog was final. A review by a model that had not written it found that too loose, and
proposed the present rule. An overload alone is still held to the first.

## The margin

| Schedule | Slowest receipt, of 50 blocks |
|---|---|
| No outage | 5 to 6 |
| Pool stopped or ledger stalled for 15 blocks | 19 to 23 |
| Overload | 21 to 31 |
| Overload, and the pool stopped | 41.0 |
| Overload, and half the pool lost | 48.5 |
| Overload, reorgs, and the pool stopped | 37.6 |
| Overload, reorgs, and half the pool lost | 42.5 |

The last four are single runs. The machine was quieter for the last two.

## Two campaigns of 200 seeds

Each ran on eight idle 8-core machines, three schedules at a time.

| Code | Passed | Slowest receipt, of 50 blocks |
|---|---|---|
| Shortly before `db2d753`, with the looser overload rule | 199 | 89.3 in seed 118; otherwise 28.0 |
| `8725d3e` | 200 | 31.7, in seed 118 |

Seed 118 was a real fault in admission, which trusted the slots that a frozen prover claimed. [admission.md](admission.md)
has the fix. The seed, its limits and its workload were left alone.

The run with real power cuts used the code of the first campaign.

## Overloading the receipt path

The [burst of 50,000 trades a second](overload.md) collapsed a cluster that had passed every schedule, because `overload`
exceeds only the provers. Two cores cannot offer ten times what the real path carries, so `slow-link` and `slow-log`
throttle it to 150 trades a second in the proxies, and offer 1,500. The path stays slow for 14 s after the burst, or
lifting the throttle would drain any queue and hide a collapse that feeds itself. Pausing the leader in a duty cycle
was not tried: what it then carries depends on the machine, and the checks need to know.

Single runs of seeds 200 and 201. Waits and rates are for the second half of the burst.

| Code | Scenario | Receipts a second, of 150 | Median wait for a receipt | Checks that failed |
|---|---|---|---|---|
| `12409df` | `slow-link` | 0 | All over 2.5 s | All four on bursts, `RefusalsArePrompt`, `HealthyTradesPass` |
| `12409df` | `slow-log` | 0 | All over 2.5 s | The same six |
| Shedding, and 256 actions may always wait | `slow-link`, with large buffers | 18 to 147 | 1.3 to 2.5 s | `NoQueueStands` |
| The same | `slow-log` | 0 to 189 | 4.5 s | `NoQueueStands` |
| Shedding, and 32 may always wait | `slow-link` | 133 to 141 | 0.3 s | None |
| The same | `slow-log` | 141 to 144 | 0.4 s | None |
| The same, with everything on two cores | `slow-link` | 129 to 134 | 0.3 s | None |
| Later code, and a second schedule on those two cores | `slow-link` | 77 to 105 | 0.9 to 1.3 s | None |

So the test reproduces the collapse, "no quorum" included, and it found one fault in the fix: a floor that is nothing
at 28,000 a second is a standing queue on a slow path. The limits of 2.5 s and a quarter of the capacity lie between the
two kinds of result, far from both. The first half of a burst is not judged, because a gateway takes a quarter of a
second to tell an overload from a stall, and what it admits until then waits for up to 4 s.

### A stall that we first blamed on the test

With shedding in place, `slow-log` still gave no receipt for 26 s. Loopback sockets buffer megabytes, so we called the
throttle unfair, and gave the proxies 1,500-byte packets and a 16 KB receive buffer. That build then
never paused for more than a few seconds. But that only made the test easier: the stall is the product's.

On `4a163fc`, whose valve lets 32 wait and notices an overload in 120 ms, all 27 seeds with either scenario pass with
large buffers, four or more at a time on six shared cores. So the narrowing is gone. Alone, `slow-log` gave 147 to 155
receipts a second, and `slow-link` gave 121, 118 and 47. The last, seed 230, lost a connection to a keepalive, and the
check's limit is 37.5.

The stall is still there when a second fault lets a backlog in. Seeds 233 (`slow-link`) and 237 (`slow-log`) gave no
receipt for 28 and 20 s, until the throttle ended. To see whether it ends by itself, we kept the throttle to block 36
in place of `STORM.end`, and played seed 210. The burst ends at 28 s and the throttle at 72 s. Single runs, each with
about 2,000 trades waiting:

| Buffers | Keepalive timeout | Receipts from 34 to 72 s | Longest gap | The sequencers' keepalives |
|---|---|---|---|---|
| Large | 4 s | 0 | 40 s | Time out every 5 to 6 s |
| Narrow | 4 s | 1,001 | 30 s | The same |
| Large | 30 s | 2,577 | 12 s | Never time out |

All three broke `HealthyTradesPass` and nothing else. Seed 207, played the same way with each size of buffer, recovered.

hyper pings after 1 s without a frame, and from then on only the pong counts, whatever else arrives. At 180 KB/s one
frame of 256 KiB takes 1.4 s, so both ends ping, and the ping or the pong waits behind the log. `ss` showed the leader's
send queue at 2.3 MB, draining, and then 2.1 MB on a new connection. An append counts only when it is whole, and holds
up to 2 MiB and one more entry, so each connection starts the same one again.

We have not fixed it, because we found no small change that does:

| Option | Why not |
|---|---|
| A longer keepalive timeout | Tried, above. Receipts come in lumps, but service was not back after 44 s, and every silent peer would be noticed later |
| Smaller appends after a broken connection | Not tried. One entry holds up to 1,024 actions, which is over 6 s at this speed, and the gateways' links need the same |
| Count any byte as a sign of life, with smaller frames | Not tried. It changes every connection, and the sender of a long message still hears nothing |

A full fix probably also bounds what a gateway admits while nothing is answered: the valve judges only when answers
come. The links were some 70 times too slow for 10,000 trades a second, and no answer was wrong, so for now it is a
[documented limit](../docs/recovery.md#trades-are-refused).

## Can a trade that is signed again be made twice?

In the collapse, one gateway gave 9,764 refusals as spent. By the code, they are harmless:

- The load undoes an action only when it, or one that it builds on, has a final refusal. It then spends a note that
  only the refused action would have made. Signing again draws a new salt, so the new successor is another note, and
  the old action's input never exists.
- Its other leg is on a good note, which the trade signed again then spends. The sequencer looks for spent notes before
  missing ones, so the old action, if it is still queued, is refused as spent.
- An accepted action's nullifiers are consecutive in the set. A copy therefore finds the place of the original, and
  gets its receipt. If that batch cannot be read, the answer is "unknown" and never "spent".

Either fault would leave a settled trade for which the load holds no receipt, which `RefusalsAreFinal` and
`OwnersRecover` both report. The first pair of runs that passed had 51 and 45 refusals as spent in the gateways'
metrics. No run of `12409df` broke either check, even while it collapsed. A build that was made to
refuse resends when overloaded, so that its refusals were not final, broke both in seed 206: 508 trades settled
with no receipt.

The receipts of the collapsed run itself were never checked, and cannot be now.

## Killing an exchange

Twelve traders keep one order open each, repeat every request until it is answered, and withdraw at the end. The two
sides' fills are paired into trades, so the checks on receipts and balances cover them too.

The first version held the leader's replication for 250 ms and then killed the exchange. It passed, and so did an
exchange that was made to forget one match in flight when it restarts. No match had been in flight, probably because
orders were waiting for their notes to be looked up. The scenario now holds the exchange's replies, then its requests,
then its replies again, which lets one step through at a time. The forgetful exchange then failed `OwnersRecover` and
`FundsAreFree`. It passed `FillsAddUp`, which since then also asks whether each receipt names the fill's own note,
and fails it too.

No fault was found in the real exchange.

Seeds 200 to 239, and 0 to 7, all passed at `492c0c7`, four at a time.

## Real wallets under the harness

The harness drove only the wallet library, through `veil load`. So it passed 240 schedules of 240 while a rerun `buy` traded twice and a refused deposit ran later: those
faults were in what a command saves, prints and does when it is run again. The scenario `kill-wallets` runs real `veil wallet` processes, kills them at random moments and reruns
them as the docs advise. Its checker does not ask the wallet what happened. It adds up what the commands printed, and compares that with the ledger.

To see that it can fail, it was first run against release 0.2.0, with the request ids left out. Seed 300 made 617 commands, and the ledger accounts did not add up 15 times.
The other breaches of that first run were mostly faults of the checker, which were then fixed.

## Results before release 0.4.0

**Seeds 0 to 239** all pass, with no scenario skipped, 13 at a time on 26 cores, in 37 minutes. They gave 1,181,037
receipts, and the slowest was final in 30.2 of its 50 blocks. That run lifted the throttle early and judged no burst beside a second fault.
Without those allowances, seeds 200, 201, 203, 204, 206, 207, 209, 210, 212, 213 and 233 pass.

**Twenty minutes on 14 separate machines** passed a second checker. A model wrote it from the requirements and the manual,
without reading the code. It has its own export parser and recovery scan, and relies on `veil audit` for the proofs. It
is not in this repository. Blocks took 12 s and proofs 30 s, under 250 trades/s and 21 wallets that used the command line.

| Faults | Result |
|---|---|
| Paused leaders; power cuts that dropped unsynced writes, on each sequencer and then on all 13 servers; two-way and one-way partitions; clocks a day out; an old disk and an empty one; a destroyed machine; no ledger; no provers; three 3-block reorgs; six times the provers' capacity, and then half of them lost | All 383,456 receipts were final, the slowest in 444 s of 600. All 46,308 trades sent to a healthy cluster got one. Refusals took 0.05 s at p99, and none settled. All 6,021 owners recovered exactly, and no private value was found in posts, logs or files |

The 13 servers were cut off from each other at one instant, and lost power over the next five seconds.

## After the third rules, markets' rules and fresh accounts

Six of the nine quick schedules failed at once, for four reasons.

- The harness's orders were below the new least value. It now lowers that with `veil operator market`, and its orders are the same.
- Withdrawals pay fresh accounts. The check now adds up an owner's first account and those that their own seed derives for their withdrawals.
- With that put right, seed 300 found a real fault. Two devices called the faucet with one nonce, and the loser reported success, because its call is sent
  again by a later command. No later command came after that nonce was final. `faucet` now waits for a block whenever the ledger does not have its call.
- The refusals with `proving_backlog`, also those after the burst of seed 222, came from a busy machine. Beside compilers a prover got under half a core.
  Every node has a session of its own, so raising the harness's priority does not reach them.

Seed 2 stayed marginal. After its outage, admission stayed shut until the oldest batch is in a block, and it must take trades from second 53. Alone it refused into second 49.
Nine schedules at once keep 32 cores over 95% busy for 40 s, and it then refused into second 52 in one run, which passed, and into second 54 in another, which failed.
Three provers proved the oldest batch side by side, and its group also held the next batch, which took about 3 CPU-seconds and 5 s.

In the run that failed, the oldest batch's proof took 2.7 CPU-seconds in 4.3 s, and its group 2.8 in 5.2 s, so the machine was crowded. Our first answer was to run
fewer schedules at once (2e985ed). A second reader ruled that a loosening, since the harness asks for only two cores a schedule, and it was reverted.

The fix is in admission. The oldest batches were proven by second 47, and it stayed shut for seven more seconds only because they were in no block yet. A proven batch now
does not count as old while the next group is under five blocks old. Aggregators that hang still shut it, through their pace and at the latest after those five blocks.
The duplicated proofs are still waste.

A second reading found a hole in that. Each new poster closes the groups anew, so with aggregators that hang and a poster that keeps changing, the next group was always young.
The five blocks now count from the first batch's own proof, which a change of poster does not renew. A unit test plays that case.

## Whole groups, and devices that race

The harness harmed one disk at a time, and judged wallets only once all was final, so most bugs of those kinds were found from outside. Seeds 600 to 635 now flip a bit on a leader and
empty its followers, start a group before its disks are mounted, and run a whole group on backups. Seeds 700 to 723 give each phrase two devices and a daemon.

- A backup is restored only once a later batch is final. Before that no node can tell it from the latest data, and the run would show only [that limit](bugs/cut_off_builder_overtakes.md).
- A restored exchange rightly ends the orders that those checks follow. So seeds 640 to 651 restore it under makers instead, and hold it to the rule for their switches.
- None of them is in the quick set. Each would add a chance of failing a sound commit before it has had a long campaign.

Seeds 600 to 605 and 700 passed at 6b8ffdc. At cb9ca2c, 602, 605 to 607 and 701 to 703 passed, and **700 failed**: with no fault, 128 of 4,255 trades were refused for a backlog of proofs.
It has nine daemons more than seed 300 on the same five cores, and admission had become stricter in between.

It was the cores. Seed 700 failed again with 357 refusals, and its proofs took two to four times their CPU time. In a run that passed, the five cores were 97% busy: 1.7 went to the harness and its clients, 2.1 to the servers, and 1.0
was left for the provers. The slowest receipts took 20 and 21 of the 22 blocks that admission allows, so it refused when it should. On six cores the slowest took 15 blocks, and nothing was refused. The manual now asks for six.
That is one run on six. Seeds 640 to 643 passed at d7a9588.
