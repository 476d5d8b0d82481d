# Review: a pad for each different fill

A second language model reviewed the commit "Give each different fill of a pinned order its own pad". It read the code and ran the unchanged programs. This is no audit, and nothing was proved.

**It found no flaw in soundness, and no new leak.** One sentence of the specification claims slightly too much.

## Soundness

- **A signature gives no more than before.** The digest, the limits, the successor and the nullifier are unchanged. Only the ciphertext's pad differs.
- **A prover cannot choose the mask.** `mask_source` reads three things. `pinned` is 0 or 1 (`L16 flag`), and is in the signed flags, even in a fill that continues a run. `input` and `commitment` are the roots that rules L2 and L11 open. So an operator cannot post a fill that its owner fails to open.
- **There is no cycle.** The successor's secret still comes from its lock, and its commitment does not depend on the mask.
- **Hashes stay apart.** The mask and the secret differ in their tag. An order has one flag, so it never uses both forms of the mask.

## Native code and the circuit agree

| Where | Spent and made | Flag |
|---|---|---|
| `Leg::fill` | The note's commitment, and the successor's | `order.pin` |
| `bulk::hash` | The leg's own lane of each | `order.pin` |
| `Trade::fills_on` | `before.note` and `after.note` | `order.pin` |
| `LegRow::mask_source` | `input` and `commitment` | `pinned` |
| `Seed::follow` | The held note's, and the posted one | It tries both |

A later fill keeps its order's pin in each. An order with no pin gets the old mask under the sixth rules too. `follow` accepts only a successor that has the posted commitment.
It now ties the mask to the kind of run, so it no longer finds the first fill of a client that pins an order but, against rule O8, keeps the unpinned run.

## Old blocks

Before the sixth rules there is no column `pinned`, so the constraints are the same expressions as before. No release has the sixth rules.
But they changed under the same number, so a chain on which an unreleased build used them must be made again.

A cluster of 0.5.0 went to the new program, back, and forward again under 160 trades, and then took the sixth rules. Pinned orders then filled against a pinned order and against one that 0.5.0 had signed.
The audit of the whole chain passed, and both wallets came back from their phrases with exact balances. The vectors, the new forgery and the search for free cells passed in CI.

## Privacy

The hash's second block is now a sum of two posted values, where the lock had three elements that a watcher did not know. So the mask rests on the order's pad alone, as a key to Poseidon2.
It did so already for a line whose trail a closure had shown. Without the pad, a watcher cannot test a guess at the spent commitment.
Two sums meet by chance about once in 2^248. Only someone who knows the notes can search for such a pair, and they know the amounts.

What remains, all by reading:

1. **Two different fills can still share a pad,** if the order gives or gets FEE. Giving 100 with a fee of 8, or 108 with none, for the same proceeds, makes the same successor. If both were posted, watchers learn the difference of the fees, and that the order trades FEE.
   So "Different fills of a pinned order have different pads" should speak of fills that differ in the balances before or after them.
2. Both histories' successors still have one id. If an exit opens one, a watcher can try likely balances against the other's commitment. That is not new.
3. A fill that is repeated exactly posts the same commitment and ciphertext, which shows only that it was repeated.
4. The salt's mask, plain orders and orders with no pin are as [the bug's entry](bugs/refilled_step_shows_amounts.md) says.

## A third model's reading

A third model, which wrote neither the change nor the review above, read the circuit and the native code. It ran nothing for this. **It found no flaw in soundness and no new leak, and agrees with the four points above.**

- **The flag is bound in a fill that continues a run.** There the digest's first block is free, but `order_chain` hashes the flags after it, and `W8 signed message` checks the signature on the result. To flip `pinned`, a prover would need a second preimage of that digest.
- **Both summands are fixed.** `input` is the root that `L2 note` opens, and `commitment` equals the posted one (`L11 posted commitment`). A standing fill cannot spend an empty note (`O2 not empty`), so `input` is always a commitment that the owner knows.
- **The mask is opened wherever it is used.** `O5 hash` and `fill_pad` are both switched by `stands`, so no row can use a mask that was not hashed.
- **A prover that steers the sum gains nothing.** It can choose among a fill's amounts, and so try many masks. But it knows the pad and the amounts already, and could tell them outright.
- **Known amounts do not give the pad.** A counterparty learns the low bits of one mask. The pad has seven secret elements and is added to the permutation's output, so it cannot run the hash backwards to the masks of other fills.

The salt of a later fill still uses its step's mask again, as [the bug's entry](bugs/refilled_step_shows_amounts.md) says. The same sum could key that mask for a pinned order, since the circuit leaves that salt free. It was not built.
