# Cutting every link, and hanging every disk

No one link or disk may stop the cluster or make a receipt late. `tests/repro/sweep.py` tries each in turn on real processes. The cluster has three ledger replicas, sequencers and exchange members, two gateways and two provers, and 1 s blocks.
It takes about 15 withdrawals and one fill a second. A cut silently drops one direction, and each fault lasts until trades that came 12 s into it are final.

There are 47 cases with builders inside the sequencers, and 58 with two separate ones. We ran both before the fixes for [hung disks](bugs/hung_disk_gets_receipts.md), [lossy links](bugs/leader_loses_packets_to_gateways.md) and
[barred traders](bugs/traders_cannot_reach_leader.md), and after them. The machine was shared, with a load of up to 180 on 32 cores.

## Results

Trading resumed during every fault. The figures are the longest pause in receipts, and for the exchange in fills. Up to 0.5 s and 1.4 s is the load's own pace.

| Fault | Who gives way | Before, s | After, s |
|---|---|---|---|
| The disk of a leading sequencer or exchange member, or of the poster | That node | None | None |
| The disk of the ledger's leader | That node | 1.4 to 1.5 | 1.6 to 1.9 |
| The disk of a follower, or of the other builder | Nobody, or a builder inside it | None | None |
| A leader and the rest of its group | That leader | Up to 1.1 | Up to 0.6 |
| A leader and one follower | Nobody | None | None |
| The sequencers' leader and all gateways | That leader | 8.5 to 9.6 | 6.6 to 6.9 |
| The sequencers' leader and all ledger replicas | That leader | 5.6 to 7.2 | 5.1 to 7.1 |
| The sequencers' leader and all builders | That leader | 3.3 to 3.4 | 3.6 to 4.1 |
| The poster and all ledger replicas, provers or sequencers | Another builder posts | None, or 5.9 inside the leader | None, or 5.4 inside the leader |
| The ledger's leader and all sequencers or builders | Nobody | Up to 3.6 | Up to 4.5 |
| The exchange's leader and all gateways | That leader | 8.8 to 9.1 in fills | 8.6 to 9.2 in fills |
| One gateway and all sequencers | Nobody | Up to 8.4 in fills | Up to 8.1 in fills |
| Every other pair | Nobody | None | None |

Before the fixes, none of 41,000 receipts was late, so the sweep itself found no bug.

**The table leaves out eleven cases of the later runs,** from some seven minutes in which the machine starved both clusters. A proof of 1.1 CPU-seconds then took up to 15 s. Those cases paused for up to 41 s, and one batch was late,
as [can happen](bugs/known-47-cold-pool.md) when provers lose most of their speed. We ran them again on a quieter machine, and those figures are in the table. None was late then.

## What the fixes cost

They added no failovers. With separate builders, both runs had 9 among the sequencers, 3 in the ledger, 5 in the exchange and 7 among the builders. The watch on disks spoke only of disks that were frozen, even in the starved minutes.

We did not measure a receipt's wait finely. The fixes add nothing to its path, but for two small syncs every 2 s on disks that the log may share.

Gateways and provers keep no data, so their disks were not hung. Nor did the sweep cut two links at once, or run at a high rate.
