# A review of short legs and the third rules

This is a review by a language model that wrote none of the code. It is not an audit. It took under half an hour, and was done
almost wholly by reading the code against `docs/spec`. Only the three faults below and the curve's order were checked by running anything.

It found no way to steal, mint or stop settlement. That is weak evidence for a new signature scheme in a new circuit, and both
still need an outside review before they hold real money.

## Faults that were confirmed and fixed

Each has a test that failed before its fix.

1. **Any trader could stop an exchange.** A short leg can now be unfit for reasons that its terms do not show: its pad may be too
   wide, or its signature of the other kind. The exchange checked neither, so a well-signed order with a wide pad rested in the book. When
   it was matched, the leader worked out the posted legs with an `expect`, and panicked. The match was already in the replicated state,
   so by reading, each later leader would have done the same. The test shows the panic in the engine, and not in a cluster.
   The posted legs are now a result that only a receipt needs, and the order with the unfit link is the one that ends. Checking every link on
   arrival would also have done, but the next new rule would have brought the panic back.
2. **Before the upgrade, one order could block a side of a market.** The ledger cannot see that a deposit has a Schnorr key, so such a
   note can rest in a book under the second rules. The operator refused each match with `KeyTooNew`, and the exchange ended the *taker*.
   It now ends the order that has the key.
3. **One stolen receipt key could take half the bond, where rule D9 says a quarter.** Once replaced, a key drew only on the liability that all
   replaced keys share. That was refilled from any key that had been replaced unspent, however long before. So a thief spent the key, waited
   for its replacement and spent it again, and once more after each later replacement. A replaced key is now bound by its own remainder too.

## What is left

- **A spent receipt key is believed again when it is replaced.** `Charter::trusts` then counts 50 blocks from the replacement, and not from when the
  key was spent. The operator also resumes at once, and signs with the spent key until the new one's notice of two blocks ends. Those receipts have
  no cover. A fix needs the charter to remember which replaced keys were spent, which changes its format, and the gate to stay shut until the
  new key signs.
- **The third rules bind only once a batch under them has settled.** A batch may have any height from its parent's on. On a chain that stays idle
  after the decree, a thief of the operator's key can still post under the second rules, with no endorsement and with the weaker proof. A replaced
  receipt key can likewise endorse old heights. One deposit after the decree ends both, once it has settled, and `docs/governing.md` says to make one.
- **The view key is as dangerous as the phrase once any one note's key is known,** since a note's key is the spending key plus a number that the view key
  gives. Nothing exports either today. A command that exports the view key must say so, and no note key may then ever be handed out.
- **The 100 proven bits rest on a recent theorem.** For the step that batches columns, `p3-security` 0.8 uses a bound of 2026 (its "DKT26",
  Theorem 5.12), which grows as `m^3` in the proximity parameter `m`. A full batch needs `m = 7` and batches about 1,000 columns, which gives just
  over 100 bits by hand. The bound of 2025, recalled as growing with `m^5`, would give about 96. Neither paper was read.
- **Zeroizing is partial.** Scalars and key bytes are wiped, but BLAKE3's keyed state and the copies on the stack are not.

## What was checked

| Part | What holds |
|---|---|
| Curve | A separate Python program found the field's polynomial irreducible, the stated order and its twist's prime, and no embedding degree below 100,000. That order takes a random point to the neutral one |
| Nonces and domains | The nonce covers all that the challenge does. Each message's second block covers its domain and chain, so no signature serves two purposes |
| Two kinds of key | Marked bytes are never a strong Ed25519 key, and an Ed25519 key that ends so costs 2^96 tries. The verifier takes each leg's kind from the posted key |
| Native check | It tests the key against the curve. An undefined addition leaves zero for good, in its own lane only, and is refused |
| Ladder | A free slope needs two equal points, which for an honest key needs the logarithm of the offset. A second spelling of the challenge gives a forger no more chances |
| Buses | Counts on the ladder bus are bits, and padding puts nothing on it. The three new trees have places of their own, and none wraps |
| Link | It is a public value of both STARKs, which Plonky3 takes in before any challenge, and the head that holds it is in the group's transcript |
| Ciphertext | The carry is 0 or 1 and the posted word must be narrow, so a narrow pad gives one ciphertext. It has no part in the successor's balances |
| Encodings | A packed batch has one encoding, and `advance` refuses a short leg that is ill-formed or under earlier rules |
| Admission | A sequencer executes each action again, takes it only under the open batch's rules, and seals that batch when they change |
| Remembered shapes | No two tables with different bus messages have the same type, width and height |
| Privacy | The plain STARK holds keys, signatures and order digests. A digest covers a secret lock and pad, so guesses at an order cannot be tested |

## What was not checked

- The cost of index calculus on this curve, and the strength of Poseidon2.
- The theorems behind the 100 proven bits. The inputs to `p3-security` match the tables, and its formulas were taken on trust.
- The sizes of the largest proof, head and group, which were taken from `circuit.md`.
- Constant time in the compiled code, the circuit's older constraints, the group's STARK, and Plonky3 itself.
- No cheating prover was written, and no fuzzer or cell search was run.

# A second reading

This too is by a language model that wrote none of the code, and it is no audit. It followed each constraint and bus message of the signature
tables and of the link, and all of the native code. Unlike the first, it also ran the upgrade, traced the compiled signer and worked out the proven bits again.

It found no way to spend a note without its key or to spend it twice, and no signature that is admitted and cannot be proven. Its two serious
faults are both in the upgrade.

## Faults that were confirmed and fixed

The first two come from one wrong step in the design. Keys and signatures say their kind in their own bytes, because no *valid* Ed25519 value has those
bytes. But 0.3.0 also stored values that it had not checked, and anyone could choose them. Each fault was shown on a cluster of the released 0.3.0, which was
then stopped and started with the new program. The same cluster with no such input upgraded well.

1. **One bad signature, sent before the upgrade, stopped the ledger or an exchange after it.** The ledger logs a transaction before it checks it, and an
   exchange checks only the first link of an order. An exit from an account with no funds, or an order's second link, could have a signature that ends in
   `schnorr1`. The new decoder read it as a Schnorr signature, found the log malformed, and no replica could start.
2. **One bad key made the ledger replay its log into another block.** 0.3.0 put an exit whose key ends in `veil/schnorr` in its pool, and so refused a
   faucet with the same nonce. The new rule U4 refused the exit on arrival, so the replay took the faucet, and the replica stopped at a block that was not
   the leader's. Our first idea for the fault above, to blank such signatures when a log is read, would have failed in the same way.
3. **A note's secret went through a division.** `Elements::from_stream` used Plonky3's `from_u64`, which compiles to a 128-bit remainder with a branch.
   The branch shows only about the top bit of a word before it is reduced, so this leaked next to nothing. No signing key or nonce went that way.

Old formats are now decoded under `before_schnorr`, where a signature is always 64 bytes and a transaction keeps its hash. Rule U4 goes by a call's signature and not by its key, so the pool
fills as it did. Such a signature is written out again as another invalid one, which changes its transaction's hash, so a replica now trusts the signatures in its own snapshot's pool.
New tags for the calls that carry a Schnorr signature would have been plainer for the ledger, but change the wire and do nothing for the exchange.

## What is left

- **The circuit accepts a little more than rule V7.** It takes any `s` below 2^217, the second spelling of a challenge, and any signature at all for a key
  such as `O`. None helps a forger against an honest key. What matters is the other direction, that all that is admitted can be proven.
- **One logarithm opens every note.** Whoever knows that of `O` can prove any signature. It costs the same 2^108 steps as one key's.
- **Just after an upgrade, a split stands out.** Its empty note has a Schnorr key while nearly all real notes do not, so a swap with one leg of each kind is
  probably a move. Giving the empty note its parent's kind would only move the leak to later, when two long legs are the rare case.
- **The 100 bits rest on more than the cited theorem.** That is stated for a line, and a comment in `p3-security` extends it to the powers of one
  challenge, which is how columns are batched. The table below shows what is left without it.

## What was measured

**The curve,** with PARI/GP 2.17. The field's polynomial is irreducible. The order and the twist's order are proven prime, and the order is within Hasse's
bound and takes random points to the neutral one. Rho takes 2^108.3 steps. The embedding degree is `n − 1`, the trace is not a multiple of `p`, `j` has degree 7, and the
discriminant has 218 bits, so the curve has no cheap endomorphism. A prime order also rules out an isogeny to a curve over the base field.

The curves of degree 7 that are known to descend to genus 7 have points of order 2, and nothing isogenous to this one does. By hand, plain Weil descent gives genus 577
here, and Gaudry's index calculus needs about 2^53 polynomial systems of degree 2^42. Both costs, and that class of weak curves, are from memory of the papers.

**The proven bits,** from a separate Python program over the 40 shapes that the tests try, with the true size of the field. It has terms for the queries, batching, folding,
the constraints, the out-of-domain point and the buses. The two older bounds are from memory.

| Bound on proximity gaps | Private | Public | Group |
|---|---|---|---|
| 2026, as `p3-security` states it | 101.0 | 101.5 | 101.3 |
| 2025 | 97.8 | 98.3 | 98.7 |
| 2020 | 79.7 | 79.5 | 77.4 |

**Constant time,** by single-stepping a build for AVX-512 through making a key, signing, and deriving a deposit's keys. For 12 secrets, among them 1 and
`n − 1`, all 360,000 instructions and the addresses that they use were the same, but for the division above. The one gather has fixed indexes.

**The field's products,** for 3 million pairs whose cells are at the edges of Montgomery form, where a lazy reduction would overflow. Single cells, a value in each lane and a
cell in each lane all agreed with plain integers. A difference there would let admission and the prover disagree.

## What was read, and holds

| Part | Why |
|---|---|
| One nullifier for a note | It hashes the name, which covers both coordinates, has one encoding, and is in the lock |
| Ladder | Each sum's multiple of `O` is positive and far below `n` until the last term. A rung needs a term with its own count, so no path passes 31 or closes on itself |
| Padding | An idle rung sends nothing. An idle signer takes only its own leaf of the link, which no leg reads |
| Hash bus | A place's path is two field elements, so a node can be given a second parent. The argument only ever descends from known places, so that gains nothing |
| Challenge | Each try of the last hash is for one `R` and one key, so many victims make a forgery no cheaper |
| Bulk checks | Verdicts stay in step with their legs when kinds are mixed, no lane reads another, and a sequencer checks each signature again after the gateway |
| Posted bytes | Names, commitments and ciphertexts are uniform to anyone without the view key. The bit that tells a leg's kind is all that is new |
| Old notes | An Ed25519 key has no name, so its leg is always long and is checked by the ledger. Only the third rules take a short one |

## What was not checked

- Poseidon2, Plonky3's own verifier and LogUp, and the proofs of any theorem above.
- Constant time in a build for AVX2, which is what is released, or for any other processor. Hashing an order was not traced.
- The constraints on amounts, prices and limits, which short legs did not change, and the argument for zero knowledge beyond counting its masks.
- No cheating prover was written, and no fuzzer or cell search was run.
