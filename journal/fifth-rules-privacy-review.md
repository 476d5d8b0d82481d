# A review of the fifth rules for privacy

A language model that had not written [the rules](fifth-rules.md), [their circuit](fifth-rules-circuit.md), [short masks](short-masks.md) or [the order table](order-table.md) reviewed them before any chain ran them. It took well under an hour.
**That is no audit.** The promise is that a watcher of the ledger learns nothing of who traded, what or how much, and can neither link a standing order's fills nor tell them from other legs.

**It found no leak in the legs of settled batches or in their proofs, and it judges that short masks hide.** It found four leaks in the new order path, which no node runs yet. The first two must be closed before one does.

## What it read

- How a leg's name, salt, ciphertext and commitment are made and packed, with the salts of the desk and the wallet.
- The private circuit's heights, public columns, blinding and made-up signatures, and the signer, ladder and term tables.
- Short masks and their tests. In Plonky3 0.8 it read the batch prover, the hiding scheme, the batching of openings and FRI's rounds.
- The messages of `crates/market`, who is told each event, and where the desk sends each request.

It could not get ePrint 2024/1037. It had the paper's bounds only as Plonky3's code and a fork of it quote them, so it worked each step of the argument out afresh.

## What it found

The review reproduced findings 1 to 4 with throwaway tests, which are not kept.

1. **A funding move shows an exchange the trader's account and holdings.** `Open::funding_move` is a whole action in the clear. In the simulator, a first order to sell 3 ETH showed its exchange a note of 100 FEE, 100 ETH and 500,000 USDC, and that note's origin.
   A deposit's origin is on the ledger beside its account. So the exchange can put a name to the trader's key, which every exchange knows. Today's wallet sends such a move to a gateway for just [that reason](../docs/funds.md#keeping-your-accounts-apart-from-your-trades).
   The exchange needs nothing in the move. Seal it to the operator, as an offer's leg is sealed, or send it through a gateway first.
2. **One signed `List` lets an exchange watch a trader for ever.** A read has no time limit and names no carrier. The desk lists its rows every minute, and sends the request to every member of every exchange if a gateway has not answered in 100 ms.
   Replayed after 30 days and a break, it gave one exchange a new row at another. That has the market, side, size, price and amounts filled, and the name and commitment that find its legs on the ledger.
   No replay is needed for less: the desk sends a sweep to every exchange, and the first to carry it is told the whole of each row that it ends.
   The log should tell an exchange only of its own rows, and a request should name its carrier, or the exchange could replay it through a gateway. Sealing answers to the trader's key would do both.
3. **An answer's Merkle path confirms guesses at its neighbours.** Leaves have no salt. A reply holds only a trader's key, a nonce and a few small values. Every exchange knows the key, and the desk's nonces count up, so one request gives away the next.
   With the key and the nonce, one exchange told from its own path which market a trader had swept through another. Other traders lack the key. A salt in each leaf, sent with its answer, would close this.
4. **A row's `place` counts everyone's orders.** It is the table's serial number, so two rows show any trader exactly how many orders were opened between them, at all exchanges. An answer's index and path also show how busy its entry was.
   Metrics keep such live totals to listed addresses. A trader needs no `place`, and an exchange needs only an order among its own rows.
5. **A refilled step can show its pad twice.** The specification said that the ledger shows only one of the two fills. But a batch's data is public before it settles. If that batch is abandoned, and an operator resumes the rows of a backup, a second fill posts under the same
   name and pad. A watcher then gets the difference of their amounts, and from a later fill's salts that the order stands. A link of a chain reuses its pad in the same way today. This was found by reading. The specification is mended.
6. **Two limits were understated,** and are mended. Whoever knows a trail can spot a line's earlier legs too. And the maker's leg is always first in a fill, so whoever can spot a leg also learns whether it made or took.
7. **A salt's variant is posted as it is.** The desk masks it, and rule O8 draws it from a hash, so both are uniform. But `Seed::standing_salt` takes any byte, and a client that counted from zero would mark its first fills. Masking it in that function would remove the trap.

## What is posted

Each mask is keyed by a secret and by the posted name or the step, and a name is spent once. So no mask serves two posted values in settled batches.

| Value | First fill | Later fill | Plain leg |
|---|---|---|---|
| Name | Five elements of a key's hash, or of a line's lock | The same of a line's lock | As a first fill |
| Salt | A masked variant and tag | The masked clock | Random bytes, and masked or hashed marks |
| Pad | 176 bits, from the low 24 bits of eight elements | The same | 176 bits of BLAKE3 |

Names and commitments are whole elements in every kind of leg, so their slight bias is the same in all.

No test measured this, so `posted_bits.rs` now does. It makes 16,384 histories of five legs with equal terms, amounts, tags and clocks, and tries each of their 3,205 bits and each sum of two. The worst was 5.05 standard deviations from a fair coin, where chance
alone gives about 5.3. Along one run of 32,768 fills it was 5.06. A clock's mask or a pad that ignored the step gave 128, and a variant with one fixed bit is found too. Another test shows that each bit of a pad is a different one of the mask's uniform bits.

Such a test finds blunders. It says nothing of whether Poseidon2 is a good keyed function on inputs that differ only in a step, on which unlinkability rests.

## The proof

- **Shape.** Heights, widths and public columns follow from the counts of deposits and of long and short legs, and from the tree's size. The hash tables have room for every short leg to stand, and a repeated signature is proven each time.
- **Totals.** Each hash table's total has one term with a random root, which makes it uniform. The padding rows that offer those roots also send the made-up messages, but from other cells and other draws. The term table's total gets 62 random digits, and the ladder's and
  the signers' get two new keys and messages. The leg table's total follows from the rest.
- **Lookup columns** are committed and masked as any other column is.
- **Randomness.** The operating system seeds one generator for the blinding and another for masks and salts, in each proof. Plonky3 forks a generator when it clones a scheme, and short masks share theirs, so nothing is drawn twice. The one fixed seed serves only verifiers.
- **Heads and groups** are computed from finished proofs. The public STARK has no signature under the fifth rules.

## Short masks

| Step | Checked against the code |
|---|---|
| 1. Columns | No constraint reads further than the next row, and a query opens one row of each matrix. So 204 points need masks, of 256. The code's own count is 212, as it counts `gz` twice |
| 2. Quotients | It was false as first written, since every query lies on one chunk's own coset. Both reviews found that by themselves. The mended step holds, and a real proof now shows it |
| 3. FRI | Plonky3 weights a matrix's columns by successive powers of `α`, and counts those for each height apart. Joining chunks keeps the last chunk's random columns, whose masks take no part in the cancelling. They have all `n + 256` coefficients random, which is as many as any column has |

Step 3 is the project's own, and it holds. It is also close to what Plonky3 does. That has no separate polynomial over the extension either, but commits to random columns over the base field, and batches them at `z` with the rest. Only the tree that holds them differs.

**The rank tests test what the argument needs, though the page gave a wrong reason.** It called everything linear in the masks, but a quotient has degree 4 in the columns' masks. So the quotient's masks must hide any change of the quotient without help from those.
The test does show that, because its column has no coefficient to spare. The page now says so.

Those tests put the openings together themselves, so they could not see what the real prover commits. `openings.rs` now proves tables of zeros, whose opened cells are all masks. It was not tried against a prover with a mask removed.

## What stays open

- Findings 1 to 4, and 7.
- That the made-up signatures make three totals uniform is still a count of entropy.
- A batching challenge in a subfield would void step 3, once in 2^62 proofs. The same goes for Plonky3's masks.
- The step from an honest verifier to a transcript of hashes is not written out, and salts of 124 bits hide only if Poseidon2 is ideal.
- The review did not look at timing or the sizes of messages, the book, or the desk's files. Nodes for the new path, catching up through a gateway and a wallet's closures do not exist yet, and need a review of their own.
  In what exists of `market`, `orders`, `book` and `desk`, nothing logs, and no error or `Debug` holds an amount, a price or a secret.

## What was mended before the path went on

The model that had led the work made these changes, and the reviewer has not seen them.

| Finding | Change | Weighed and dropped |
|---|---|---|
| 1 | The desk seals the move with HPKE, to a key that sequencers derive from the receipt key and sign in their listing. The log keeps it in the clear, so a replay needs no key | Giving sequencers the unsealing key needs a step from every operator, and lets them read offers that nobody takes. Sending the move through a gateway cannot serve a replacement |
| 2 | An exchange is shown only its own rows (rule M35). A gateway takes a request only with a second signature, which no exchange gets | Naming the carrier inside the request fails because the sequencers show a gateway's cancel to the exchange, which could then replay it. Sealing each answer would cost a key exchange for every order |
| 3 | Each leaf has a salt of 128 bits, from the receipt key and the entry's moment | |

With several exchanges a sweep now goes to a gateway first, since only a gateway is told of every row that it ends. Findings 4 and 7 stay open.
