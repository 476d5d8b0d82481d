# Recovering a lost majority with one command

[One plan for a recovery](recovery-plan.md) has since changed which disk is trusted, and when.

## The problem

A model that ran 0.6.0 as an operator lost two of three sequencers. The repair took eight steps, and trading was shut for 210 s. Each step existed as a command, but their order mattered, and two were
easy to get wrong: the survivor had to be restarted on its host, and the second `replace` needed `--without`. An upgrade of five hosts took 28 steps, because `cluster restart` refused remote nodes.

## The choice

`veil cluster recover` adds no rule to replication. It runs the steps that exist, in the order that puts the one irreversible step last.

| Step | Done by | Can be undone |
|---|---|---|
| Start a local cluster's stopped nodes, and ask every replica | `Status` | Yes |
| Write folders for the new machines | `replace`, which now plans several moves before it makes any | Yes, by moving back |
| Wait until a majority answers, and see whether it elects a leader by itself | | |
| Have the survivor ask its group anew | The new call `Rejoin` | Yes. It is a restart |
| Trust its disk | `trust-disk` | **No** |
| Catch up with the ledger if it is ahead, and wait for trades | `rebuild` | |

The command keeps no file of its progress. Each step starts from what the replicas say and from `cluster.toml`, so a rerun needs no clean-up, and cannot act on a stale record.
A line of the hosts file that names a member's present place moves nobody, which is what makes the moves repeatable.

## Options that lost

These were weighed on paper.

- **Trusting a running replica in place.** The order writes to the log beside Raft, which is safe only before Raft has started. A restart inside the process reuses the path by which a replica whose data was given up already rejoins.
- **Having `trust-disk` itself restart the replica.** The order is deliberately never stored, so it would have to be carried across the restart in memory. Two calls need no such state.
- **Shrinking the group to the survivor, as etcd's `--force-new-cluster` does.** Trading would resume before any copy is made. But receipts would then be given on one disk, against the promise that a minority of disks can be lost.
- **Returning once the folders are written, as `restore` does.** One more run is one more step at night. The command waits instead, and may be interrupted.
- **A progress file for `restart --exec`,** so that a rerun skips finished nodes. A file left from an earlier upgrade would then skip nodes that still run the old program. A rerun restarts everything, beginning with what is down.

## What the checks are for

- A majority that the operator's machine cannot reach may still be at work. New machines beside the survivor would make a second one. So the sequencers are not recovered while a gateway takes trades.
  The ledger has no such witness that is quick enough, so the manual's first step says to keep the lost machines down.
  A model that tested the command cut off a whole site with its gateway, and got two clusters that both gave receipts. Nothing on the operator's side can tell that from a dead site.
- A replica names its leader for a moment after the majority is gone. So a leader is believed at once only if a majority answers with data.
- `systemctl restart --no-block`, or a command with a wrong unit, returns while the old process still answers `/ready`. The roll would then take down two members at once. Each node therefore gives its start time at `/run`, and the roll waits for that to change.
  `/metrics` has the same number, but answers only scrapers, which the operator's machine need not be. The ledger's count of unindexed batches is at `/run` for the same reason.

## A majority that is only cut off

The old majority ran on after the links were back, because only a member with no leader asks who the members are. Stopping it chooses which history is lost, but the operator has already chosen that by trusting a disk.

| Option | Result |
|---|---|
| A member with a leader also asks the others | The survivor refuses its revoked certificate, and may itself have moved since |
| The old members ask every ledger replica whether they are revoked | They would run again after each restart, and it too needs the survivor's address |
| **The recovered group tells its former addresses** | Built. The news is a survey, which every release stores and stops at. Nodes refuse a revoked server, so this call alone skips that check. It sends only the list of members, which is public |

Only a member that has a leader sends that news. A model found that one leftover replica otherwise stopped a group which had since been restored at the former addresses (`stray_replica_stops_restored_group.py`).

Sequencers that still reach the ledger were already fenced. The first successor to catch up revokes its predecessor, and the new majority cannot form without one that takes a seat from the old. The old machine stops within 5 s of that, while the recovered group waits seven to ten blocks at its fence.
That order rests on those times, and nothing enforces it. `ledger_fences_cut_off_sequencers.py` requires only that they stop.

**Nothing can stop a majority that reaches neither.** Take a group of A, B and C.

1. C dies. A and B must go on.
2. A and B die, and the operator recovers the group from C, which must go on.
3. A and B are cut off from C and the operator, who recovers the group.

A and B see the same in the third past as in the first, and C and the operator the same as in the second. So both sides go on. A lease from outside the group would only move the problem to whoever grants it, and for the sequencers the ledger already is that lease.
Only the operator can learn more, by switching the machines off. The command therefore names them, and `--yes` confirms that they are off. It has no second flag, because `--yes` alone is its agreed interface.

## The manual

Seven pages on failures, and the second half of the page on backups, became [one](../docs/recovery.md) that starts from symptoms. Making backups is routine work and no symptom, so it keeps its page.

## Measurements

Each is one run on loopback, with the stand-in for proofs, 1-second blocks, a build at `opt-level = 1`, and four cores that two other clusters shared. The chains were a few minutes old, so copying took no time, and most of each recovery is the ten blocks for which the sequencers refuse trades.

| Procedure | 0.6.0, by hand, with 3-second blocks | Now | Script |
|---|---|---|---|
| Three of five sequencers lost | 8 steps and 210 s, for two of three | 1 command and 11 s | `recover_local_majority.py` |
| Both groups' majorities lost, to four new hosts | Not tried | 1 command, 4 copies, and 19 s from starting the new machines, with four interruptions | `recover_on_new_hosts.py` |
| A rolling restart under orders | 15 nodes in 17 s | 1 command, and 12 nodes in 15 s, with no order refused | `restart_by_command.py` |

Two fault schedules were each played once with real proofs, on four cores where they ask for eight. Seed 830, `lose-sequencers`, kept every promise, with 5,579 receipts.
Seed 831, `lose-ledgers`, kept all but one: 627 of 5,340 trades in healthy periods were refused as `proving_backlog`, nearly all over 40 s after the recovery had ended. That fits the lack of cores, but it has not been played on eight.

One guess was wrong. The first version took a group to have a leader if any ready replica named one. With two of five left, the old leader knows that it has lost its majority, but its one follower goes on hearing from it for ever.
The command then did nothing, and failed after a minute. It now asks whether any replica leads, or all agree on one that it cannot reach.

## Alerts

The new alerts need only three new gauges, of memory and of the clock. The rest are rules over what the nodes already report. The slots that the load needs are a recorded series too, because they combine the sequencers', builders', gateways' and provers' metrics.

`alerts_follow_faults.py` divides every duration in the rules by six, so that a real Prometheus can go through four faults in about three minutes. It found a blind spot in the first version, which judged latency by immediate orders alone.
With a disk that froze for 1.5 s at a time, every resting order waited for the freeze, the immediate one that followed it ran in the gap, and the p99 read 23 ms. The rule now also reads the exchange's wait for the sequencers, which counts every order and cancel.

The script requires 14 of the alerts to fire. The others are evaluated there and have their metrics checked, but fire only in `promtool`'s tests, if at all, because exhausting a shared machine's memory or disk is no option.

## What was not built

A backup still has no builder's trees, a restore still passes through one machine, and the index of nullifiers is still rewritten whole. The [known issues](../docs/known-issues.md#limits-of-a-long-chain) have the calculated limits.
Listing less in each round of `backup --follow` would not make it proportional to what is new, because each manifest also names every piece. That needs manifests in levels, which is a new format.
