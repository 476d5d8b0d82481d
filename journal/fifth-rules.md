# Standing orders, and how an owner ends them

This entry covers the fifth rules' orders, notes and exits. [The specification](../docs/spec/standing-orders.md) has the rules. A language model designed them, a second
reviewed the design on paper, and a third built it. That is no audit.

## The problem

A resting order is a chain of up to 256 signatures and 50 KB. So an exchange holds about 32,000 of them and an order can run out of links, while the aim is a million resting orders.
An exit must also revoke every link's key ([bounded-exits](bounded-exits.md)).

## One signature

| Option | Judgement |
|---|---|
| The note commits to the order's terms | An owner with only the phrase has lost the terms, and cannot open the note |
| The same, and the first fill posts the terms' digest | It costs 15 bytes a trade, and later fills need false signatures that a public proof would expose |
| Shorter chains, renewed by the owner | The owner must stay online |
| **The note commits to a key, a step and a run, and every fill checks the same signature in private** | Chosen. It needs the signatures inside the hiding proof |

The review of the design found three holes, and each is now a rule with a test. A long leg could spend a note of a line under a second nullifier, which mints (O1). A plain note with a free step
could skip past a closure (O1). A free `m1` gave a forger a whole input block of the challenge (O6).

The design left `last step < 2^20` and a price above zero to wallets and gateways. Both are now rule O3. The circuit needs a range for its comparison anyway, and a line that its owner had pushed past 2^20 could never be closed.

## Where the rules meet the order path

The order path was designed apart from these rules, and the two differed in five places.

**The digest's `counterparty` block.** The rules put the salt's hash there, and the order path the ticket's hash. Both must be signed.

| Option | Judgement |
|---|---|
| Hash the two together | One more hash in every leg |
| A second signature on the ticket | Twice the checking at the sequencers' leader, which is already its largest cost |
| **The salt itself in 3 elements, and 5 of the ticket's hash** | Chosen. The salt has 64 bits, so nothing is lost. A ticket needs only second preimages to be hard, like an order's digest of the same length |

**A resent match.** Once a signature fills many times, a nullifier no longer makes a resend harmless.

| Option | Judgement |
|---|---|
| A match names the step that each leg spends | One refused fill dooms every later match of both orders, and the exchange must follow every line |
| **A match names no step, and a fill is never sent twice** | Chosen. The log numbers each exchange's parcels, and works out the notes itself |

It follows that no client may submit a standing leg (O11). The entry points that gateways and sequencers already called refuse one, so forgetting a check cannot open that door.

**An order that takes and then rests.** Two orders would keep the fees of the resting part at zero, but the owner must be online between them. It is one order, and its note's few fees bound what an operator can charge.
An order that buys FEE signs a floor as well, because each fee makes room under its ceiling.

**A first fill's salt.** The rules need different terms to have different salts, or a cancelled order survives its replacement. The order path needs the salt to name the order's id, so that any folder of the phrase finds an order that traded.

| Option | Judgement |
|---|---|
| A hash of the terms | The id is lost with the folder |
| A count of tries and a tag of the id | Two folders with one id and different terms always share a run |
| A longer salt | Each byte costs 2 bytes a trade, and the budget of 190 has about one to spare |
| **A variant that starts from a hash of the terms, a 56-bit tag, and a run that also depends on the direction** | Chosen |

64 bits cannot both hold the tag and separate all terms, so two folders still collide once in 256 times. The direction takes away the worst outcome of that: a buy and a sell that kept each other alive
could be traded back and forth at their limits, and lose the gap between those each time. Recovery can read the direction before it knows the run, because a fill's pad does not depend on the run.
What remains is two orders in one direction, which the lower floor bounds. The specification's limits say so.

**A later fill's salt.** It could be random, or hold the time. It holds the log's clock under a mask of the pad and the step, so it still looks random, replicas agree on it, and the phrase alone dates the fill.

## Closures

| Option | Judgement |
|---|---|
| Revoke each step | A million signatures, and nobody has a key with a step's name |
| The owner names the step | The operator fills once more, and the exit is void |
| **The owner names the line, and the batch posts the step** | Chosen. The nullifier circuit is unchanged |

The design called this a stop, which is also a kind of order. To everything after the statement, a closure is a void revocation of one step and a paid one of the next. So parking, scans, filters and the audit needed no new code.

The sequencers and the builder find the step by the same search. It first took 20 look-ups for any line, which a review found too dear for a flood of unused ones, and now doubles from step 1. It ends between a spent step and an unspent one whatever the set holds, so even colliding names cannot leave a closure that no batch can take.

A claim of compensation for a line signs the trail and the step, in a domain of its own. With the plain claim's message, anyone who knew the trail could have replayed that claim for every step.

## Encodings

Old orders, notes and witnesses had to keep their bytes. A new version of each format would have needed a migration in every log and snapshot that holds a leg. Instead, four bytes that are no field element
stand in front of an element and announce the new fields. No earlier release could decode them.

A batch first marked its list of steps in the top bit of its count of inbox entries. An existing test posts a count of 2^32 − 1, and got another refusal. The mark moved to the count of flags, where no valid encoding could have it.

## One type for the versions

A version had three encodings: `RulesVersion` for batches, `StartingRules` for a genesis, and three options in the charter. Now one enum has all five, and the charter lists the block where each begins.

The fourth rules changed no batch, and a batch's version is hashed into its proof and compared in the sequencers' log. One option was to let batches state the fourth, and to encode and compare it as the third. That gives one value two names,
and any new comparison could break the replay of old logs. So no batch states the fourth, and `RulesVersion::of_batches` is the one place that says so.

## Measured

These are microseconds on one core of a busy AMD EPYC. Each is the range over three or more runs, of the best of 25 passes over 256 items. A signed order takes 332 bytes.

| Work | µs |
|---|---|
| A step's name, nullifier, id and pad, in vector lanes | 0.5 to 0.7 |
| The same, one at a time | 3.7 to 4.2 |
| Executing a swap of two standing legs, in lanes and without signatures | 6.9 to 9.0 |
| The same for two plain legs | 4.2 to 4.4, and 3.9 before this change |
| An owner following a later fill, so 0.8 s for 100,000 | 7.8 to 8.8 |

So a plain swap costs about 0.4 µs more than it did, timed alternately. The first guess was the repacking of lanes for successors, but taking that out gained nothing that the noise would show.
The likely cause is that each leg is larger in memory, which was not tested.

In 150 hostile histories, an operator tried every order on every note that it knew, and on copies of their locks. 3,382 tries filled and 23,511 were refused. The owner recovered each note from the seed and the posted legs,
no cancelled order came back, and only the live step could close a line.

## Switched off

No command starts the fifth rules, because nothing places standing orders yet. Turn them on, in `veil cluster init` and `veil operator upgrade`, once the exchanges and the wallet do, and once the wallet's exit sends closures.

## On a running cluster

`tests/repro/thousands_of_fills_offline.py` fills one order 5,000 times while its owner is away. Real proofs settle those, with no top-up. It audits the chain and stops every node but the ledger. A new folder then finds all 5,000 fills from the phrase,
and its exit ends in a freeze and a claim of 5,000 USDC and 30 ETH. `.ci/long` runs it.

The cluster tests in `outrunning.rs` cover an operator that fills an order ahead of its owner's exit. Their sequencers are unchanged, and only hide the fills. No cluster test has a sequencer that goes on filling after it has seen the exit.
