# Going on from the ledger

## The problem

Three things ended a chain for good: losing every sequencer's disk, restoring them all from an old backup, and a valid batch from someone who had stolen the
posting key. In each the ledger has batches that the log lacks, and the sequencers could only refuse.

## Old notes

The ledger does not show which notes are spent. That is its purpose. So a rebuilt sequencer cannot make its table of live notes again.

| Option | Verdict |
|---|---|
| Wallets send a path with each old note | It changes what wallets send, and a wallet with a gateway would need the ledger too |
| Put every old note in the table | 40 bytes a note in memory and in every snapshot, which is 8 GB at 200 million |
| **A second spent set, of hashed commitments** | Chosen. The index gives the position, and the code was there |

An old note is accepted if it is in that set and its nullifier is unspent, which is exactly what the proof checks. The core asks the set only when its table misses. We
did not probe ahead on the workers, as for nullifiers: a probe can be missing or stale, and each old note is spent only once.

## How the order reaches the replicas

Our first two plans were wrong.

1. **A setting in `node.toml`, and empty disks.** A replica that missed the setting would apply the new log to the wrong state.
2. **A log command that only an empty group takes.** That keeps the key file append-only. But the operator must wipe every machine by hand, and a new group's terms start again,
   so an old backup that is restored later could outvote it.
3. **A log command that any group takes.** Chosen. It is one call to the leader, on one machine or many.

The difficulty with the third is that snapshots refer to a prefix of the key file, and after a foreign batch the ledger's keys differ from ours. Overwriting them would make the last snapshot
look damaged, on every replica at once. So the new keys get a new file name, and the old file goes two snapshots later. The price is twice the keys' disk for a while.

## Guards

- The leader takes the order only while the ledger has batches that its log does not lead to. The command names how many batches the leader had seen sealed, so a leader that was only slow in applying its log does no harm.
- Builders may still hold batches that the lost sequencers sealed. The order waits until they have settled, which saves those receipts. A builder that was cut off meanwhile learns of the rebuild from its next
  report, and drops what it holds before it may post.
- Probes of the old history are false of the new one, and could let a nullifier be spent twice. The parcel cache is emptied.

## Telling a foreign batch

Sequencers compared only counts with the ledger. A foreign batch with the same number and as many nullifiers passed, which is likely on a quiet chain, and they went on giving receipts that could never settle.
Looking up the nullifiers of the ledger's last batch would miss one in the middle, and looking up all of them costs 10 MB/s at peak. So the keeper hashes the note tree's frontier after each batch, at one hash a note, and the core compares that.

## What is not kept

Refusals of resends are forgotten, so an action that was refused for a passing cause can be accepted until its order expires. A group that lost every disk starts its terms again, so backups from before must be deleted.


## A backup that comes back later

The last sentence above was a hole, and it was wider than it says. A group that goes back to one backup also reuses terms, so a later backup outranks it.

| Option | Why not, or why |
|---|---|
| Start terms from the clock whenever the whole group starts | The old disk would then lose the vote, but keep its snapshot. Raft never undoes what it has applied, so that member would differ in silence |
| Also discard each disk from before the last such start | A member that is merely slow after a power cut would throw its data away |
| **An era, which is the ledger's height at the last rebuild** | Chosen. It needs no clock. A starting member of an earlier era counts as lost, and the survey already handles those |

The era has its own file, because the last snapshot may be older than the rebuild. It is written once the rebuild is applied. A member that holds the order but has not
applied it [takes the era from another](bugs/power_cut_as_rebuild_begins.md). Two old disks of three wait for the operator.
