# Sealing batches while the provers are busy

## The problem

Fault schedule 300 failed in CI, because a healthy cluster refused 899 trades as `proving_backlog`. It has four provers with one slot each, blocks of 2 s, about 79 trades a second, and wallets that deposit in most blocks. A model traced it from the nodes' logs.
By mistake that run had built most crates at opt-level 1, and the proof system in 16 units. So its times stand for a slow machine, and not for a release on that one.

Our first guess was that a prover's one-time set-up had been counted as its pace, as the first proof took 17 s and later ones 5 s. That was wrong. The first batch had 648 actions and the later ones about 170, and each cost 14 to 16 CPU-ms for an action, after padding to a power of two.
The estimate was right, and so were the refusals: the slowest receipt took all 22 blocks. The pool had wasted its time in two ways.

1. **All four provers proved the first batch,** three of them as a trial. A proof can be stopped only between its two STARKs, so the second batch waited 12 s for a slot.
2. **A batch was sealed in every block.** A waiting deposit did that, and so did a backlog, because the expected wait for a prover was taken off the time that a batch may stay open. Such a batch took 5 s to prove and 6.5 s to aggregate, so one every 2 s needs 5.7 slots. The backlog fed itself until admission shut.

## Options

`simulation/short_blocks.rs` plays the logged times. Each figure is the mean of ten seeds, and counts the seconds with refusals in 120 s at 80 trades a second. The real run refused in about 25 of its 72 s.

| Option | With deposits | Without |
|---|---|---|
| As it was | 38 | 33 |
| No long trial in a prover's only slot, by itself | 37 | 23 |
| A batch stays open for as long as it would wait for a prover, by itself | 18 | 14 |
| Both | 0 | 4 |
| **Both, and a prover that was spared its trial counts for one round** | 0 | 0.7 |
| Both, with twice or four times that wait | 0 | 4 |
| Both, and no second prover for a new pool's first job until it is stuck | 0 | 7 |

Keeping a batch open regulates itself: the longer the queue, the larger the batches, and an idle pool changes nothing. The wait ends when the first trade would no longer be final within the budget, so admission promises what it did.
It also ends once a batch's overhead is under an eighth of the pool. With the default blocks and two slots or more that takes under a block, so deposits there are as quick as they were.

## What failed

- **Calling a trial off when a job finds no slot** worked in the model, which then let an abandoned job end at once. The logs showed that real ones run for seconds more, so we made the model do so too and dropped the idea. Stopping a STARK midway would be the better cure.
- **Sparing the trial by itself made a quicker pool worse.** With jobs a quarter shorter, 60 trades a second met 0.9 s of refusals where there had been none. The idle provers stopped counting at the first proof, as they held no batch. So they now count for one more round.

## What is left

At the logged speed the pool carries 80 trades a second and not 90, so the schedule has little to spare. With jobs a quarter longer it carries 50, where it used to refuse at 30. A third of the pool's time goes to groups of one batch.
