# An exchange gets the ticket, and the rest of an order is sealed

## The problem

An `Open` showed its exchange the signed order and all of the note's balances. The row then showed the note's commitment. A deposit's balances and commitment are public, so a desk
[moved each deposit](moves-for-orders.md) before its first order. That was a fifth of a move for each trade in the first minute of the reference traffic, and a move is the dearest request of the sequencers' leader.

The move did not even hide the deposit. It kept every balance but one fee, so the exchange could find the deposit by its amounts, and with it the trader's ledger account. A model found that by reading.
The signed order also had the line's trail, with which an exchange could spot the note's later fills at any other exchange.

## The design

An exchange matches on the ticket alone. Under the seventh rules, a desk therefore changes four things. The circuits, the signed order and all that is posted stay as they were.

1. **It seals the signed order, the balances and any move** to the sequencers' move key. The ticket is the cipher's associated data. The sequencers unseal before they check, and the log holds the plain order, so a replay needs no key.
2. **It masks the note's name in the ticket.** The ticket has `name XOR H(blind)`, and the blind travels inside the seal. The blind is a keyed hash of the order's id and salt, which every row shows, so any folder of the phrase can unmask a row.
3. **The table shows such a row's commitment as zero until its first fill.** After that, the commitment is the one that the fill has posted.
4. **It signs an immediate order on a deposit as it is,** and on any other unmarked note. A resting order is split off in any case, and the split's mark tells other folders that the note may be held.

A desk seals when the ledger's charter has the seventh rules. The ledger takes those only at format level 3, so every node can then read the new forms. The exchange has no say, or a dishonest one would ask for plain orders.
Plain orders stay valid, for other clients and for chains with earlier rules. Below level 3 an exchange rejects a sealed one, and the sequencers take no parcel that has one.

### One key agreement for each trader and exchange

X25519 takes the sequencers 37 µs. So a desk derives its ephemeral key from the seed, the chain, the exchange and the move key, and uses the agreed secret for all of its orders there. Each order has a random nonce of 128 bits, from which its own
ChaCha20-Poly1305 key follows. The sequencers keep the latest half a million secrets in memory, and only those that have opened an order.

The ephemeral key is in the clear, and links the orders that share it. The exchange has the trader's key in each of their tickets anyway, and two exchanges see different ones. A fresh key for each start would add no forward secrecy, since the move key is long-lived.

## The privacy argument

The claim is about an exchange, or several, which also read the ledger and may send the log anything. They do not have the move key. The operator sees all, as before.

**Claim.** Beyond the tickets and their fills, an exchange learns nothing that ties an order to a deposit, a withdrawal or a payment, or to a leg that it did not match or carry itself.

| It sees | Why that shows no more |
|---|---|
| The ciphertext | Its length depends only on whether there is a move, and on whether the notes are of lines. Balances always take eight slots |
| The masked name | The mask is a keyed hash of the id and the salt. The salt is a keyed function of the name, the id and the attempt, so two names share a mask with a chance of 2^-64. Learning one name from its fill unmasks no other |
| The row's salt | Only this order's first fill posts it, and only this exchange can make that fill |
| The ticket's hash | It is a hash of what the exchange has |
| The row's step and last step | They count the fills since the note last moved. Step 0 says that the note is a deposit or the successor of a plain leg, as every first order's note was before |
| A fill's leg and receipt | The first leg posts the note's name. A deposit shows only a lock, which hides the name behind a secret of 155 bits. The amounts are under a pad that the exchange no longer has |
| The posted move that came with an order | It has the names of notes that it spends for good, and hiding commitments. The exchange saw it before too |
| Declines | The seal binds the whole ticket, so the exchange cannot try other sizes on one order and watch for `Unfunded`. A changed byte gives `BadSeal` whatever the note holds |

**Why the name is masked.** The first design left it in the ticket, as a name cannot be tied to its deposit. But an order may end with no fill. Nothing on the ledger then says that the note was used, so another folder, or this one after a restore,
would pay a withdrawal from it. That posts the name beside the payee's account, and the exchange would recognize it. The move's mark used to prevent this. With the mask, an unfilled order leaves the exchange nothing to recognize.

**Why the mask is a hash of the blind.** The trader's key does not sign a ticket. A desk knows its own rows because their salts carry a tag under the note's name, and because the table checks that a row stands on the named note.
If the seal held the mask itself, an exchange could copy a ticket's masked name and salt onto a note of its own. It now needs a blind whose hash is a given 256 bits, or a collision that costs 2^128.

**A hard cancel of all now spends hidden notes too.** Another folder may have signed an immediate order on any of them, and the ledger would not show it. An exit already closed the line of every note.

### What an exchange still learns

- The ticket's terms. An order for a whole deposit has that deposit's amount, and a first order just after a quiet chain's only deposit has its time.
- A bound on the FEE of a poor wallet. A ticket budgets up to 64 fees, and fewer if the wallet has under 512. A quote's room likewise shows whether the wallet has several times its amount.
- One bit, if it holds an order back: whether its note has been spent when the order reaches the log. A ticket is judged once, and within a minute.
- The trader's key, which is the same at every exchange. The step of a busy note is a weaker link of the same kind.
- All that a plain order showed, for the notes of plain orders. A line whose trail an exchange has seen stays known to it until its note moves.

An exit opens a note for everyone. If that note is a deposit, the exit ties its account to the exit account, whether or not an order stood on it.

## Junk

The exchange can no longer check a signature, but that check never kept junk out. Anyone can sign a sound order on a note that does not exist, and add a sealed move. Such an order passed the exchange, and cost the leader a key agreement and its signatures.
A junk seal costs the leader only the agreement, or two just after a new receipt key. It meets the same limits: the client's rate, which also counts bytes, the sequencers' credit, and the shedding of the largest sender.
The book already takes no order's word until the log has confirmed it. The exchange still checks the ticket and its hash.

## What was weighed and dropped

| Option | Judgement |
|---|---|
| Seal only orders on hidden notes | Later orders would show the balances, from which the exchange can undo its own fills and find the deposit |
| Let resting orders stand on unmarked notes too | It was built first, and saves a move only if a deposit is small and has no FEE. A folder that cannot list the orders would then call held funds free |
| A key agreement for each order | It costs 37 µs, where a taker's whole `Open` costs the leader 62 |
| One ephemeral key for all exchanges | It would be one more link between them |
| Have the listing announce the format level | Its bytes are signed and stored, and wallets of 0.6.0 must go on reading it |
| Leave the name in the clear, and move every deposit before a withdrawal | It adds a move and a wait of up to 12 blocks to the withdrawals of those who never trade |

## What it gained

A run of the reference traffic with 9,888 trades of 2,000 new traders had 1,526 renewals before, and none after. Each figure is one run, and [the splits](whole-notes.md) had changed too. The cost of unsealing was not timed.
