# Admission, leases and posting

## Problem

A receipt promises finality within 600 s, through a 3-block reorganization together with the loss of
half the provers or any 3-minute outage. Admission has to know the pool's real speed, straight after
a change of leader and from a cold start.

## Where the pool's state lives

| Option | Verdict |
|---|---|
| Leases and proofs in the Raft log | Not built. About 2 MB/s of proofs at 10,000 trades/s would share the receipt path's fsyncs, for data that can be recomputed |
| Only the leader hears from provers | Not built. A new leader would know no capacity, so it would have to refuse or guess, and would then verify every waiting proof at once |
| Provers report to every replica | Chosen. Each replica verifies each proof, which is the cost |

So settlement stores nothing. A prover keeps its proofs until they are final, and the settler asks
the ledger what it lacks after every block.

## The budget

Admission adds up the slot time that sealed batches still need, divides by the live slots, adds the
action's own batch and five blocks, and compares the sum with a budget. The first idea was half the
deadline. The simulation in `crates/settlement/src/simulation` gave these longest waits, at ten
times capacity, over 200 seeds for each cell. Every fault comes with a 3-block reorganization.

| Budget | No fault | Half the pool lost | Pool stops 3 min | Ledger stalls 3 min | One of four freezes | One of four lies |
|---|---|---|---|---|---|---|
| 22 blocks | 271 s | 509 s | 515 s | 488 s | 372 s | 375 s |
| 25 blocks | 311 s | 561 s | 552 s | 521 s | 444 s | 458 s |
| 28 blocks | 351 s | **635 s** | 590 s | 555 s | 481 s | 485 s |

Twenty-five blocks holds the deadline, but is over half of it with no fault, because the estimate is
a median. It also leaves only 39 s for what the model lacks, such as slower proofs on a fuller
machine. We chose 22.

## Measuring speed

- The pace is a median weighted by batch size, so that one prover that was paused for minutes does
  not shut admission.
- Timings lapse after one deadline. Otherwise a bad spell could refuse everything and leave nothing
  to time.
- A timing is the longer of what the prover claims and what the replica saw, so a prover cannot talk
  admission open.
- Whatever the estimate says, admission also shuts when the oldest receipt is half a deadline old.
- Batches under half full can only slow the pace. We had assumed that a small proof costs at least
  its share of a full one. A batch of deposits takes milliseconds, so after 400,000 deposits every
  real job looked stuck, and half the trades were refused for want of provers.

## Second workers

At first any job that ran half as long again as expected got a second worker. In a 1,000 trades/s run
on a machine that other work had starved, proofs took 110 to 130 s instead of 30. Every job was
overdue at once, and 25 were abandoned as duplicates for 77 proven, just when cores were scarcest.

We added a fault to the simulation in which every proof takes twice as long, and ran three seeds at
ten times capacity. The budget table above was made before these changes.

| Rule | Second workers, of about 290 jobs | Longest wait |
|---|---|---|
| Any overdue job | 32 to 36 | 491 to 504 s |
| Only the oldest job, or one that a later lease has overtaken | 27 to 30 | 482 to 492 s |
| That, and a pace from the last round of proofs instead of the last 128 | 2 to 5 | 459 to 468 s |

We expected the second row to be the fix. The larger cause was a median that took many rounds to move.

## Slots that exist only on paper

The first campaign of 200 fault schedules had one failure, seed 118: an overload, while a frozen
prover claimed 8 slots beside 2 real ones. Admission believed all 10, took five times what the pool
could prove, and 24,138 receipts were late, the last by 39 blocks. We had checked every proof that a
prover returns, and taken its slots on trust.

Now a worker's slots count in full once it has returned a proof, and stop counting in full when a
later worker beats it to one. All other claims together count for at most half of the slots that have
delivered, so the slack covers them all being false. The simulation has the same fault, which failed
before the change.

It has two costs. A pool in which few workers have yet had a job admits less than it could, until
their first proofs arrive. And while no worker has delivered, all claims are believed.

## A burst waits in front of the builder

A burst of 50,000 trades a second for 30 s is 1.5 million actions. The tree builder is slower than that, and its
queue held 128,000. The queue may now take an eighth of the memory, so admission has to count it. Building and proving
overlap, so the wait is the longer of the two queues, not their sum. Unbuilt batches also count towards the fees, the
block space and the disk that are already promised.

The simulation got a builder, and a pool of 14 provers with 8 slots each. These are the fewest trades admitted from
the burst in 20 seeds, with a builder that takes 12,000 a second:

| Background, trades/s | 0 | 1 | 100 | 1,000 | 5,000 |
|---|---|---|---|---|---|
| At first | 1,450,000 | **147,005** | **147,500** | **417,500** | 1,365,500 |
| With a job left for each untried prover | 1,450,000 | 1,347,502 | 1,425,500 | 1,435,500 | 1,417,500 |

We had planned to test only the first and last columns. Under light load one prover got every job, so the other 13 had
never delivered and were hardly trusted. The simulation's fixed order of check-ins makes that as bad as it can be.

The longest waits in such a burst, from a background of 5,000 a second, over 40 seeds for each cell:

| Builder, actions/s | Half the pool lost | Pool stops 3 min | Ledger stalls 3 min | Proofs take twice as long | Builder at half speed |
|---|---|---|---|---|---|
| 3,000 | 307 s | 482 s | 445 s | 338 s | 468 s |
| 7,500 | 443 s | 478 s | 440 s | 467 s | 430 s |
| 12,000 | 440 s | 478 s | 439 s | 469 s | 295 s |

Exits used to wait while 16 batches of any kind were unbuilt. With a long queue that would have kept them out for a
whole overload, so only unbuilt inbox entries count now.

## Shutting in stretches

Actions come in chains, so each refusal dooms all that is in flight behind it. Admission that opens for every freed
place would refuse far more than it had to. Once shut, it now waits until a full batch and half a block's work would
fit. At 10,000 trades a second on 112 slots, one simulated run was shut for 7 to 21 s at a time, and open for 16 s or more
in between.

One needless closure is left. A pool that starts cold under heavy load is trusted least just after its first proof,
and one simulated run then refused for 2 s.
