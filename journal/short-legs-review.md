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
