# A start that nobody can vouch for suspends the orders

A model designed this by reading, and tested it on real processes. Nothing here was timed.

## The problem

After [eras](eras.md#a-whole-cluster-that-returns) were added, memos alone kept orders open through a stop. A whole cluster that had run from copies meanwhile looked the same, and [traded a cancelled order](bugs/whole_cluster_returns_revives_order.md). The fix had to fit the log and the snapshots of 0.7.0, and roll from it.

## Who has kept running

Copies of the sequencers must tell some ledger of their break. So memos are enough if this ledger has kept a running majority, or if the sequencers themselves have.

Each process holds one flag in its memory, which says that it has run beside a leader that was sure of its era. A sequencer sets it when it applies a new entry for the table, and a ledger replica when that leader calls it. A process that starts also takes the flag from a majority that has it. A majority with the flag has run together ever since the era was last sure.

| Option | Verdict |
|---|---|
| A second kind of "running since" in the replicas' survey | Release 0.7.0 could not read the longer answer |
| Only the ledger's flag | A change of leader while the ledger is down would hold up cancels |
| The flag only from the leader, and not from a majority | A rolling restart can be quicker than the next entry or call, and would suspend orders |
| **One flag in each process of both groups** | Chosen. A node of 0.7.0 counts as having it, so a rolling upgrade suspends nothing |

A lone sequencer beside a lone ledger has no majority to take the flag from. So the leader calls the ledger four times a second, and once more as it stops.

## What the operator may resume

The table still had the operator's `Resume`, for old logs. It resumes every suspended row, so it must be refused unless stops alone suspended them. That must outlast a change of leader and a restart.

| Option | Verdict |
|---|---|
| A field in the table's record | It needs a new version of the snapshot, and so a format level |
| The leader remembers it | A change of leader between `cluster up` and the resume would lose it |
| **Twelve bits of the era's name** | Chosen. The leader draws the name anyway. One era in 4,096 of release 0.7.0 has those bits by chance, and the operator could resume its orders |

A stop does not raise the count of breaks. Only one place has memos of an era, so there is no other to outdate. If it did, a leader that died between telling the ledger and logging the era would make a planned stop look like a return from a copy.

One order that is still suspended from a power cut keeps the operator from resuming any after a later stop. Resuming only some rows would need a new entry in the log.
