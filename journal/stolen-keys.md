# What one stolen key can cost

## The problem

A review of 0.3.0 confirmed three things by test.

- A thief with the operator's key traded 500 times with himself, kept the honest receipts, and posted one valid batch of his own. The
  sequencers could not build on it, so the rollup froze, and challenging the receipts took the bond from 1,000,000 FEE to zero.
- A receipt key emptied the bond ten exit delays after it had been replaced, and its thief collected half.
- A sequencer's key file keeps every earlier key, and each had a liability of its own. Three old keys drained the bond and two top-ups.

All choices here were made by reasoning. Each rule has a test in `crates/chain/tests/rules/stolen_keys.rs`.

## The operator's key

| Option | Why not, or why |
|---|---|
| A posting key for each replica, and two of three on a group | Builders now post, and one builder must be enough. It would also cost a round of signing for each group |
| Only let the sequencers rebuild from the ledger | The chain goes on, but every receipt in flight is still lost and paid for. It was built too, for lost disks |
| **The receipt key endorses each batch** | Builders hold the operator's key and sequencers the receipt key, so a fork needs a key from each. It costs 3,000 gas and 64 bytes a batch, about 2 gas a trade |

A sequencer has no trees, so it cannot sign a root. It signs the batch's number, height, count of inbox entries and posted actions, from
which the proof fixes the rest. It signs when it sends the batch and not when it stores it, because a replica can be given a new key later.
A builder checks the endorsement before it keeps the batch. One that the ledger would refuse would otherwise hold up every later batch.

The endorsement is beside the proof and not in the batch, so no circuit, statement or batch format changed.

The thief can still spend the operator's account or fill the ledger's room for unsettled posts. That stalls posting, and admission shuts,
until the governor replaces the key. No receipt is lost. In a cluster with no builders of its own, both keys are on the same machines.

## The receipt key

No rule can tell a thief from a dishonest operator, so the loss can only be bounded. Preventing it needs two of three replicas to sign each
receipt. Threshold Ed25519 would keep the format, but adds a round trip and about doubles the cost of signing. It was not built.

| Choice | Reason |
|---|---|
| A key answers for a quarter of the bond at genesis | It pays for 250 false legs, where the whole bond paid for 1,000. That is the price of the bound |
| A spent key stops trades until it is replaced | Its receipts would have no cover. The first idea was that trades go on, which is the same as having no bond |
| The charter records only that the key is spent | The first idea was to show what is left. Every challenge would then change the charter's revision, and a thief could void each decree that replaces the key |
| Replaced keys share one liability | Erasing old keys would do too, but a retry must get the same bytes, and only the old key gives those |
| That liability lapses after an exit delay and a day | Only the challenge must be timely. Anyone can send it, and what it sets aside stays the owner's |

So a whole key file, with the key in force and all earlier ones, takes at most half of the bond.

## What is left

- A wallet judges a replaced key's receipt by the height that the receipt states. On a chain where nothing has settled since the
  replacement, a thief who also runs a gateway can state an old height, and the wallet then takes a receipt that may have no cover.
- Challenges for real lateness count against the key too. After an outage of more than half an exit delay, the key must be replaced.

## Old heights

A review found three holes, and all had one root: a batch or a receipt may state any height from the last settled one on, and an idle chain
never raises that. Working out what a thief of both keys can do gave a fourth. Lateness is charged from a batch's stated height, and is not
counted against a key. So one batch with an action, on a chain that had been idle for six days, burned the whole bond.

| Option | Why not, or why |
|---|---|
| Refuse old heights some blocks after a decree | An outage would then void honest receipts |
| Count lateness against the receipt key, or cap it for a batch | It makes holding back the height cheaper for a dishonest operator, at the traders' cost. Refusing such a batch would make a long outage wait for the governor |
| Tell the operator to make a deposit | That was the first answer. It is a line in the manual, and does nothing for lateness |
| **Endorse every batch once the charter has the third rules** | Chosen. Sequencers already endorsed those of earlier rules, so only the ledger changed |
| **Settle an empty batch** | Chosen. One follows an upgrade, a new receipt key, or 1,200 idle blocks. That is about 4 FEE a day, and leaves 2.8% of the bond within a thief's reach |

Wallets do not rely on the empty batch, which needs a working operator. They take a replaced key's receipt only until its deadline, and a
spent key's not at all, unless the final state has passed it. Such a receipt is then judged against the batches. The cost is that an honest receipt in
flight is refused, until it settles, if its key is spent or is replaced during an outage.

The charter now lists every spent key, and not only the one in force. The check that shuts admission moved from the builder to the leader, because
only the log knows which height, and so which key, the next receipt gets.

### What remains with both keys on one machine

The thief can settle batches of his own, and no rule can tell those from the operator's. So he stops settlement until the governor replaces
both keys and the sequencers are rebuilt. He takes a quarter of the bond for the key in force, a quarter for recently replaced keys, 2.8% for old heights, and 0.7% for
each hour that he holds the height back. Only separate builders prevent it.

A replacement refills what the replaced keys share. So a thief of three keys that were all replaced within four days can take a quarter after each.
