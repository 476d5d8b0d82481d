# A review of the protocol, the circuits and the ledger's rules

**This is a review by a language model that wrote none of the code. It is not an outside audit.** It
was one reading, with no formal tool, and it assumes that Poseidon2, BLAKE3, Keccak and Ed25519 are sound.

The question was whether an operator, prover, counterparty or depositor can mint, steal, freeze or jam
funds, whether a watcher can learn anything, and whether admission accepts what cannot be settled.
We found no way to mint or steal, and no missing constraint. All four faults were around the proofs.

## Found and fixed

| Severity | Fault | Fix | Test |
|---|---|---|---|
| High | **Anyone could see which note an action spent.** A gateway told any caller whether a commitment was live. Commitments are posted, so polling them showed each one die, and rebuilt the graph of trades back to named deposits | The query takes the whole note. A deposit's key and secret are not public either | `the_public_cannot_ask_about_a_note_by_its_commitment` |
| High | **A taker could read a maker's sealed balances.** A refusal named the first rule broken, and "overdrawn" is checked before "worse price". Bisection gives the giving, receiving and fee slots in at most 64 tries each, with no funds and no valid signature. The fee slot shows only up to 2^25 | With a sealed leg, every bad fill gets one refusal | `refusals_tell_a_taker_nothing_about_the_makers_balances` |
| High | **The operator could keep every exit out.** An exit had to name one of the last 4,096 states. A batch of one deposit needs no proof, and 5,120 of them settled in one block of the test. A wallet's exit was then always stale, so it never started the clock for a freeze | Anchors are the states that the last 7,200 blocks ended with | `i2_a_flood_of_tiny_batches_cannot_outrun_an_exit` |
| Medium | **The operator could make `wallet exit` wait for ever.** The wallet spares a note that a receipt shows as spent, until the receipt is overdue. A receipt with a distant deadline, or for a batch that is already final, never was | It waits only for a receipt that can fall due soon, and not at all after a broken one | `an_exit_does_not_wait_for_a_receipt_that_could_never_fall_due` |

The second and third tests failed before their fixes. For the first, a loopback test already asked by
commitment and asserted the leaked answer. The fourth was found by reading, and its test covers the new
check alone: no test runs a lying operator against a whole wallet.

We also corrected [a claim](nullifier-is-the-key.md) that two notes which are each other's successors
would mint. Each is made once and spent once, so the totals still balance. Rule L1 forbids them anyway.

## What remains

| Severity | Weakness |
|---|---|
| Medium | The operator can void an exit by first filling any order on that note, even an expired one if it holds the batch height back and pays for that in bond. A chain of 256 orders, the wallet's most by default, allows 256 such rounds, each up to the exit delay. The owner loses time, and trades only on terms that they signed |
| Medium | A receipt deters little. The penalty is once a batch whatever the harm, and the operator chooses the batch and the deadline that it signs. A receipt for a batch that is already punished, or over a day old, cannot be challenged. The wallet does not refuse such a receipt |
| Low | The faucet is free and blocks have no gas limit, so a flood of valid exits can delay another. Both belong to the simulated ledger. Invalid exits could too, until [rule K4](ledger.md#a-full-pool-lets-in-the-exits-that-work) |
| Low | The ceiling is checked before the fee. An order chain that buys the fee token drops below its ceiling again with each fee, so its remaining links can be filled for their fees. The floor and the greatest fee still bound the loss |
| Low | Nodes and wallets take the two roots of an aged genesis on trust, and only the auditor rebuilds them. The rest of genesis is now [checked by all](../docs/spec/protocol.md#genesis) |
| Note | Security is 100 bits conjectured and about 60 proven. Every commitment rests on Poseidon2 in compression mode, which is young |

We looked for a small fix to each of the first two, built none, and state the limits in [security.md](../docs/security.md).

| Idea | Why not |
|---|---|
| A penalty for each receipt | One honest outage breaks over 100,000 receipts, which would end the chain |
| Punish a deadline that is too far off | The operator would pay once, and then name the punished batch in every false receipt |
| Refuse a batch that spends a note whose exit is waiting | An honest operator may have receipted that spend before the exit arrived. Exempting batches of an earlier height leaves the gap open at one penalty a round |
| A shorter delay for the exit of a voided exit's successor | Anyone can make such an exit, so a short outage would freeze the rollup for good |

## What was checked

| Part | Looked for | Why it holds |
|---|---|---|
| The key as nullifier | Two nullifiers for a note; burning another's with an empty note or a copied lock | The commitment fixes the nullifier, and using it needs the key's signature on an order that names the note's id |
| Orders without balances | Filling one from another note; replay as a withdrawal or on another chain | Origins never repeat. The message covers the chain and the withdrawal. The 155-bit digest starts from the id, so targets on different notes cannot be attacked together |
| Half-aggregation | A signature that admission accepts and the sum does not; cancelling forgeries | `ed25519-zebra`'s single and batch checks and the sum are all cofactored, decompress alike and need a canonical `s`. The weights cover every key, point and message |
| Sealed legs | Misuse of `hpke` | Base mode with a fresh key from the operating system; the library rejects a zero shared secret |
| Leg table | Wrap-around, missing range or boolean checks, two readings of a packed element, padding and deposit rows | Each sum stays below 2^30. Only legs take nodes, and only swaps use their bus |
| Hash table | Free counts, aliased levels and indexes | Takes are 0 or 1, and offers need a taken parent. Roots are 2^24 levels apart, and chains are too short for an index to wrap |
| Nullifier circuit | Inserts that supply each other, unbounded counts, a growing tree, leaves opened as branches | We redid the argument of `docs/spec/nullifier-circuit.md`, including gaps whose limbs are out of range |
| Plonky3 0.8 | Unbound public data, free proof shapes, bus collisions | Public columns are hashed into the transcript's seed, and public values and lookup totals are observed. Heights are compared, and other lengths checked by the library. Each bus has its own offset above the widest message |
| Hiding | Short tables, lookup totals, heights | The masks need 100 rows and have 128, which the library enforces. Each hash table's total is blinded |
| Ledger | Escrow, double claims, refunds, the cache of verdicts, replayed pieces, reorgs | Only the anchors failed |
| Admission | An accepted action or inbox entry that no batch can hold | An exit of a note that the open batch spent goes into the next. Expiry is checked at or above the batch's height. Tables are sized for the worst paths |

In Plonky3 we read the batch verifier, the lookup argument, the hiding commitment scheme and the lookup
security term. We did not review its FRI verifier, Merkle trees, Poseidon2 gadget or other security
formulas, nor replication, TLS, the exchange or timing side channels.

## The largest batch

`cargo run --release -p veil-proof --example largest -- KIND` proves 2,000 swaps and 4,096 inbox entries
while both trees grow to depth 40. Each kind was run once, on a 32-core machine at a load near 140, so
the times are high.

| Inbox | Witness | Proof | Posted | CPU-seconds | Peak memory | Verifying |
|---|---|---|---|---|---|---|
| Deposits | 10.3 MB | 464 KB | 1,073,819 bytes | 25 | 2.6 GB | 179 ms |
| Paid exits | 13.9 MB | 474 KB | 1,088,712 bytes | 32 | 2.7 GB | 95 ms |
| Void exits | 13.9 MB | 481 KB | 1,095,550 bytes | 32 | 2.6 GB | 114 ms |
| Limit | 32 MiB | 1 MiB | 2 MiB | | 3 GiB a slot | |

All three verify, at 100.4 conjectured bits. They are just over the default post limit, and go in two
pieces. We compared the sizes with the RPC limits by reading, and did not send these batches through a
cluster: a prover takes a witness of 32 MiB, a sequencer a proof of 4 MiB, the ledger 2 MiB of
transactions in a request, and its clients replies of 16 MiB.
