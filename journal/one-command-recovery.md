# Recovering a lost majority with one command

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
- A replica names its leader for a moment after the majority is gone. So a leader is believed at once only if a majority answers with data.
- `systemctl restart --no-block`, or a command with a wrong unit, returns while the old process still answers `/ready`. The roll would then take down two members at once. Each node therefore gives its start time at `/run`, and the roll waits for that to change.
  `/metrics` has the same number, but answers only scrapers, which the operator's machine need not be. The ledger's count of unindexed batches is at `/run` for the same reason.

## The manual

Seven pages on failures, and the second half of the page on backups, became [one](../docs/recovery.md) that starts from symptoms. Making backups is routine work and no symptom, so it keeps its page.
