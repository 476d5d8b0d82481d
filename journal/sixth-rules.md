# A signature that covers its note's balances

[Rule L16](../docs/spec/protocol.md#legs) and [a pinned fill's mask](bugs/refilled_step_shows_amounts.md) are the whole of the sixth rules. One language model designed and built it, and no other has reviewed it yet.

## The problem

An order's size is the distance from its note's balances to its floor or ceiling. The signature covered the floor and the ceiling, but of the note only its id.
A step of a line has the same id whatever its fill was. So until a fill was final, the operator could settle it with other amounts, and thereby resize whatever the owner had signed on top of it.
[A payment of 25 USDC](bugs/payment_drains_note.md) settled as 198,025, and an order for one lot sold 1,000.

## Options

| Option | Judgement |
|---|---|
| Sign only on final notes | It needs no new rules, but each requote after a fill would wait for a proof and for finality |
| Spend only an exact split | It needs no new rules, but costs an action for each order. `pay` and `accept` do this on a chain that has the fifth rules and lacks the sixth |
| Sign the most to give | It bounds one fill. A standing order would need a running total in its note |
| Hash a fill's balances into its successor's id | A plain leg's successor can vary too. The sequencers and the desk also work out a run's steps before they know its amounts |
| **Start the order's digest from the note's commitment** | Chosen. Every leg's row holds that commitment already, so it costs one column and no hash |

The commitment in an order is its *pin*. The rules allow an order without one, because requiring it would end every resting order, offer and invoice at the upgrade. A flag in the digest says which kind was signed.

## Why it is sound

The claim is that, whatever the operator settles first, the fills of a pinned order together stay within the floor and the ceiling as measured from the balances that its owner saw. It assumes that `C` has no collision and that signatures cannot be forged.

1. **The flag cannot be changed.** It is bit 20 of an element of the signed terms. The rest of that element is a range-checked word of 12 bits, two slots and two other flags, and `L16 flag` keeps this one to 0 or 1. So the element has one reading.
   The earlier circuits cannot set that bit at all, so a batch with a height from before the upgrade cannot use a pinned order.
2. **A plain order, or a first fill, spends exactly the note that was seen.** `L16 pin` makes the digest start from the row's input. Rule L2 opens that to the balances which the fill changes, and rule L1 finds it in a tree.
3. **A later fill descends from such a first fill.** It needs a note with the signer's name and the order's trail and run. Only a fill of an order with that run, under the same key, makes such a note.
4. **All orders of one run have one pin.** A wallet derives the run from the pin (rule O8), so orders with different pins share a run once in 2^62 times. The operator cannot search for such a pair, as it lacks the view key.
   Without this step, an order that was signed again under the same salt, after a restore had changed its note, would let the first order continue from the new balances.

By the last three, every run starts at its pinned balances, and only its own fills move it from there. A pinned order on a note that settled otherwise is void, and so is everything that was signed on its successors.

Native execution checks the pin in `Order::check_pin`, singly and in lanes. The order table does not execute its fills, so it checks the pin once, when the row opens (rule M3).

## Privacy

Nothing new is posted, and the new column is committed and masked like the others. No table's height or public column depends on it. Whoever is shown a pin is also shown the note that it commits to, with one exception.
A later fill's witness carries the first note's pin and id. A builder or prover that missed the first fill can so find that note in the tree, and test guesses at its balances. Both are the operator's, which saw that note anyway.

## The upgrade

Release 0.5.0 can decode neither the decree, nor a pin, nor a charter with the sixth rules. So the ledger's leader logs the decree only at format level 2, and `veil operator upgrade` raises the level first.
Below that level, on an older chain, gateways and exchanges pass no pin on. The sequencers log none before the rules begin. The refusals reuse `Unsigned` and `LineTooNew`, because a declined order's reason goes into the log.

Wallets pin from two blocks after the decree, so that the sequencers' open batch has the rules by then. Schnorr keys came in the same way.

## What it costs

A leg and a signed order each grow by 36 bytes, none of them posted. Checking an `Open` takes five more hashes, in lanes. Nothing was timed. As many full batches share a group as before, and the proofs keep 100 proven bits.
A wallet of 0.5.0 cannot use a chain that has the sixth rules.

## What remains

- What was signed before the upgrade stays exposed until its note is final. So does what a wallet signs before it has heard of the upgrade from the ledger.
- On a chain without the sixth rules, an order or an offer can still exceed its size at its own price. An exact split before each would prevent that, at a fee for every requote after a fill. It was not built.
- A cancelled order is still signed, and a dishonest operator can fill it within its size.
