# Promising against provers and links that nobody has timed

## The problem

Admission took what it had not measured at its best. A pool with no recent large proof was taken at its provers' word, which is a constant and no measurement of their machines. A link to the ledger with fewer than three
long transfers counted as infinitely fast. A burst from idle was therefore promised the whole budget of 17 blocks on those guesses, before the first proof could correct them.

The settlement model showed it, with 112 slots and 50,000 trades a second for 30 s. With provers five times slower than they claimed, 668 batches were promised, and 151 of them were not final 14 minutes after the burst.

## Options

| Option | Result |
|---|---|
| Each prover proves a sample batch as it starts | Not built. It costs 15 CPU-seconds for each start, and one proof on idle cores says nothing of all slots at once |
| The idle probe times the proof's own hash, and scales the claim | Not built. It finds a slow CPU, but not slow memory, swapping or a new neighbour, and it needs a constant that follows the circuit |
| Count on a third of an untimed pool's slots | Not built. With short blocks, small batches never time a pool, so it would refuse needlessly for good |
| Keep timings for ever | Not built. They expire so that one slow period cannot keep admission shut, and a new pool has none |
| **Limit the queue of an untimed pool to two rounds** | Chosen |

One round is a full batch for each slot. The first proofs arrive after one round, so a load within the capacity never has more than that waiting, and two rounds leave it slack. The limit is on the queue and not on the rate, so it costs a pool
that is never timed nothing. It needs no model of why a prover may be slow. With blocks of three seconds or less the whole budget is under three rounds, and nothing changes.

The link has the same rule. Until 4 MiB of long transfers have timed it, at most 14 blocks of 1.5 MB may wait for it, which is about 110,000 trades.

## What failed

The first version expected posts to time the link. But a batch's data is posted only once it is proven, half a minute later. A cold start at 5,000 trades a second was refused from second 13 to 35, and an existing test caught that.
So the poster now sends long probes when 2 MiB are waiting for an untimed link. A quiet chain sends none.

We also weighed counting a transfer that is still under way as evidence. By calculation, any pause of the ledger over 3.4 s would then shut admission at 30,000 trades a second.

## The price

A burst from idle gets about a third of the receipts that it got, until its first proofs are in. The test that required 1.2 million from idle now requires two rounds there, and still 1.2 million under load.

A pool that is more than about six times slower than it claims can still be late, and so can a link that carries under 0.6 MB a block or that slows down after the promise. No rule that admits any trade to an untimed pool excludes that.
