# A refusal that is true even if the gateway lies

## The problem

The wallet documents `refused` as "has not taken effect and never will", and scripts pay again after it. A review showed two ways to make that false.

- A gateway passed a withdrawal on and answered "overloaded". After two such answers and one honest one, an invoice of 25 USDC had been paid 75. It took
  only a gateway's certificate.
- A receipt had the right notes and a wrong index. The ledger, which judges by height and position, called it kept. The wallet called it broken, and a rerun said `refused`
  of a payment that had settled. The lie cost the operator nothing.

Both are one fault. The wallet took a word that binds nobody for proof that a signature was dead. Only three things kill a signed action: another spend of one of its
notes, its expiry, and a freeze.

## The options

| Option | Verdict |
|---|---|
| Have the sequencer sign refusals, and slash a false one | A gateway that reaches no sequencer has no signature to show, and that is when most refusals happen. Each would also need a logged tombstone |
| Say `refused`, remember the action, and make the next payment spend the same note | Nobody pays twice, but the word is still false: the payment that was "refused" is the one that settles. It also needs a rule for which later command inherits it |
| Say `unknown` until the expiry | True, but ten minutes for every stale offer |
| **Say `refused` only with proof, and buy the proof with a move** | Chosen |

Only the last was built. It has three steps.

1. If the operator's status says that it refuses trades, nothing is sent. That refusal is true whoever made it up, and it is the common one in an outage.
2. After a refusal of something that was sent, the wallet looks both notes up. A receipt for the payment itself makes the command `done`. A receipt for anything else on either
   note makes it `refused`, free of charge. That covers an offer that someone else took.
3. Otherwise it spends its own note in a move. With that receipt it says `refused`, and without it `unknown`. A rerun starts again at step 2.

It costs one fee, 0.0016 FEE, for an honest refusal of a lapsed or unsound offer, and an `unknown` where the operator shuts between the status and the action. A wallet that
cannot pay for the move stays at `unknown` until the action has expired. Other commands are not held up meanwhile.

A payment is now sent alone, after its moves have receipts. Sent together, its note might not exist yet, and there would be nothing to spend. That adds one round trip
to a withdrawal that needs moves. A refused move gets no such care, as it costs at most its fee.

## Receipts

The wallet and `veil receipt` now judge as the ledger does, and ignore the batch number and the index. Trying the other fields found two more cases of the kind. A wrong batch number
broke a receipt that the ledger calls kept. A wrong position really breaks it, but the action still settles. Its row then stays `broken`, so that it can be challenged,
and a rerun says `done`. A broken receipt whose action has not settled is no different from a refusal, so a rerun spends the note before it says `refused`.

My first version waited, in `withdraw --wait`, for the ledger to fill the promised position. With a position one too high on a quiet chain, that never happens. The test hung, and the wait now
ends when the scan closes the receipt.

## The operator's unconfirmed word

A light wallet takes the operator's nullifier root on trust until its batch is final. A lying gateway made one show 150 USDC in place of 20, as up to date, and then exit with two spent notes.

`up_to_date` is now false while a root is unconfirmed. On a busy chain that is most of the time, which is the truth. Making `restore` accept only final roots was the other choice. The operator
keeps no old tree, so it would have meant a search of the ledger or a wait of a minute or two on every restore.

An exit does need certainty. It searches the ledger for all that it skipped. If that is more than 64 MiB of batches, it first waits for the root to be confirmed, which a liar can stretch to 100 blocks
and no further. It calls no exchange at all: one that listed 20,000 orders and took 3 s over each had kept an exit from starting, and the keys that an exit revokes cover any fill that it does not hear of.

**A restore now does the same.** `up_to_date: false` was true of nearly every restore on a busy chain, so it warned nobody, and a restored directory has no
earlier facts to limit the lie. It returns once all that was final at its start is borne out. On a chain whose batches are all final that costs nothing, and on a long one
that is trading it costs the wait for finality. A later root can hide only what was unsettled when the restore began, as any gateway can.

| Way to spare that wait | Why not |
|---|---|
| Have the builder sign its root | It stops a stolen gateway, and not the operator |
| Keep a second, final nullifier tree | One more copy of the whole set on each builder |
| Keep the tree's top levels for each unsettled batch, and hash the 4,096 leaves around a nullifier again | By calculation 3 ms a note and 200 MB. It is the best of these, and is not built |

## An offer and a higher fee

The manual once said that a rise in the fee ends an offer. It does not: the signature is good again when the fee falls. Only spending the note ends it, which an
offline maker cannot do, and the operator cannot tell it from an offer made after the fall. So the maker's wallet keeps it listed and set aside, and the taker is told
that it is held up.

## Catching up on a slow link

The wallet scanned again until one pass took under 5 s, which never happens while the chain outgrows the link. It now scans again only while each pass is at most half of the last, so the whole takes at most
twice the first. The view then says that it is behind. A command that only follows its own transactions no longer scans.

## An offer's end by the clock

The time was inside the seal and unsigned, so a gateway could drop it. Putting it among the signed terms would have changed the circuit and every stored order, for a small fault. Having the maker spend the note of
a lapsed offer protects only a maker who is online. The salt is signed already, and an offer's was 8 random bytes. It now holds 24 bits of time and 40 of check, masked under the note's secret. That needs no new rule. It costs the sequencer one
hash for each leg that names no counterparty, and one ordinary leg in 2^41 is refused as lapsed. The operator's sequencer can still ignore the time, as no proof covers a clock.
