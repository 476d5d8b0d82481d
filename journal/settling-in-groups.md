# Settling batches in groups

## The problem

A batch's own proof was 218 of the 522 bytes that an action posted. That set the fee, and capped the ledger at 21,400
trades a second. These were the costs with a proof for each batch, and a fee of 24,000 gas an action:

| Trades/s | Nullifiers | Posted bytes an action | Splits and merges a trade | Gas a trade | Fees a trade, in gas |
|---|---|---|---|---|---|
| 1 | none | 17,662 | 0 | 751,850 | 24,000 |
| 10 | none | 2,945 | 0.006 | 104,431 | 24,100 |
| 100 | none | 674 | 0.061 | 24,611 | 25,500 |
| 1,000 | 200 million | 522 | 0.047 | 18,192 | 25,100 |
| 3,000 | 200 million | 522 | 0.018 | 17,672 | 24,400 |

[Group proofs](../docs/spec/group-proofs.md) remove most of those bytes. This entry is about the system around them.

## Who aggregates, and who remembers

Aggregating takes about 5 CPU-seconds for a group of ten, which would be 7 cores at 30,000 trades a second. So it is a job
in the prover pool, and not work for a sequencer. Groups are not in the Raft log. Only the leader forms them, always from
the ledger's head, so a new leader or a reorg needs nothing but the batches' proofs, which every replica has. The price is
that a change of leader throws away the groups in hand.

## When a group closes

We tried three rules in the simulation in `crates/settlement`, with room for ten batches in a group and three seeds. Each
cell has the mean size of a group, and the longest wait from receipt to final.

| Rule | 500 trades/s | 5,000 | 30,000 |
|---|---|---|---|
| At once, with whatever is proven | 1.1; 84 s | 2.9 to 3.0; 84 to 86 s | 4.9 to 5.0; 86 s |
| When full, or after one block time | 3.8; 96 s | 10.0; 88 s | 10.0; 86 s |
| When full, or at the last moment for the next block that it can reach | 2.4 to 2.7; 88 s | 7.4 to 7.5; 86 to 88 s | 9.0 to 9.1; 86 s |

We chose the third. By calculation the timer saves 2 bytes a trade at 5,000 a second and under 1 at 30,000, where bytes
are the limit, and it costs 8 s at lower rates. It is the commit "Close a group when it is full or has waited a block
time". On real machines the third rule gave groups of 7.7 at 5,000 a second, close to the simulation.

## Data goes ahead of its proof

A batch's data is a post of its own. It is the same bytes under any leader and in any group, so it is paid for once.

We expected that posting it early would matter most behind a stuck batch, where a ledger that is 85% full has little room
to catch up. The gain is smaller than we thought. With one batch stuck for three minutes at 30,000 trades a second, the
longest wait was 231 s against 259 s in one seed, and the same in the other two.

It also broke a measurement. `veil load` shared out each block's bytes among the batches that the block settled, and so
reported 279 bytes a trade beside a second load, which is less than the legs alone. It now charges each batch for its own
data. The run at 5,000 a second was made before that fix. From the sizes of its groups we calculate at most 318 bytes an
action, against the 317 reported. In the quiet run, the operator's accounts confirm that it broke even: it earned 15.4 FEE,
and its funds fell by 13.5.

## Replayed pieces

The ledger kept four half-posted encodings of a batch, and a fifth pushed out the oldest. With five, anyone could replay
pieces in a circle at the operator's cost. One idea was remembering the evicted hashes and refusing them, but an
honest leader may need exactly that encoding again. Now nothing is evicted until its batch settles, and a limit in bytes
bounds the memory.

## Slow links

A review found that 16 downloads on a link of 10 Mbit/s timed out together and started again: it carried 124 MB for 34 MB
of witnesses, and 17,192 receipts were late. A prover now takes one job for each download, gives up only on silence, checks
in on another connection, and reports only the slots that its link can feed. We have not repeated that run.

## What settlement costs the leader

Every replica used to verify every proof. With 31,000 trades a second offered and 88 prover cores, that took 0.85 of a core
on the leader for only 8.5 batches a second. Its builder has the same low priority, and managed 20,000 actions a second.

| Option | Verdict |
|---|---|
| Verify a batch's proof only when its group fails | Not built. A prover would be trusted for proofs that nobody had checked, and a liar would be found a group later |
| Move settlement to a follower | Not built. Admission needs its estimates on the leader |
| A follower verifies, and signs a voucher that the prover shows to the others | Chosen |

| CPU-ms for each batch | Before | With vouchers |
|---|---|---|
| On the leader, groups included | 100 | 35 |
| On each follower | 76 | 35 |

These are one run each, on different machines. The same change replaced SipHash in the record of a proof's hashes. It was a
fifth of the profile, but the whole check fell only from 76 to 70 ms.

The first version had a flaw. A prover dropped a proof as soon as one replica rejected it, so the leader would never have
seen a wrong proof, and would have gone on counting that prover's slots. Now only the leader's rejection ends it.

In the second run the leader's builder reached 26,600 a second, while the followers kept up with 31,600. **We guessed that
its low priority was the cause, and the scheduler's counts do not bear that out.** Its threads waited for a core 1.3 times
as long as they ran, and those of normal priority 1.1 times. That machine had also lost 95 CPU-seconds to its host, against
5 or 6 for the followers. Writing a witness and measuring its batch ran one after the other, and with their waits took about
all of the time between batches. They are two stages now. We have not measured that change under load.

## The auditor

It read a block, replayed it, and then checked its nullifiers, and managed 26,600 actions a second on 8 cores with a proof
for each batch. The three now overlap on successive blocks, and it manages 66,600. Groups and that change came together, so
we cannot say what each gave. At 183 to 203 CPU-ms for a full batch, deposits included, 8 cores could do about 83,000.

## Faults

Seeds 250 to 273 play aggregators that crash, stall and lie, and posts of 4 KiB, each alone and with five other faults.
In the first campaign 21 passed, with the slowest receipt final in 20.9 of its 50 blocks. Seeds 268 to 270 refused trades
while they should have been healthy. They ran at the same time, on a machine with a load average of 600, and the three
separate clusters stalled in the very same seconds, after their faults had ended. No other check failed in them.

With vouchers, those three and six other seeds with bad provers passed at a load average of about 170. In seed 270 the
slowest receipt then took 28.5 blocks. Its mock aggregator comes back at once under a new name and asks for work ten times as
often as a real prover, so it can win the same group several times in a row. We think that is the cause, but did not confirm it.

## One long job after an outage

Fault seed 2 stops every prover for 15 blocks of 2 s, and once failed because trades were still refused 11 s after they came back. The logs showed why. The twelve waiting batches
were proven within 3 s, and then became one group, which took one prover 7.1 s while three stood idle. Meanwhile the oldest receipt passed the age at which admission shuts.
Now, once the oldest batch is 14 blocks old, a group may take one block to aggregate instead of three. With the default blocks a full group already does, so nothing changes there.
