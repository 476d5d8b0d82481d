# An exit that orders cannot outrun

## The problem

An exit names one note. Whoever holds a signature on that note can spend it first, which voids the exit and moves the
funds one key along. A resting order is 256 such signatures, and the operator may sit on each exit for the exit delay
`D`, three days. So one order could hold its note for two years. A review confirmed it with real proofs: four links
voided four exits over four exit delays, and the bond was untouched.

## Options

| Option | Bound | Why it was or was not chosen |
|---|---|---|
| Cap an order's life at `D`, and charge for holding the height back | `3D` | It limits every order for the sake of a rare case, and is no better with the wallet than without |
| **Revoke all the keys at once, and open the note afterwards** | `D` with the wallet | Chosen. A revocation is an exit with a zero commitment, so no circuit changes |

A prototype of the ledger's side was attacked in 203 runs, three with real proofs, in which the operator mixed fills and
inbox entries at random. One list of keys was always enough. One attack worked: copying a key into an earlier
transaction made the ledger refuse the whole list as a repeat. So repeats are skipped.

## What the wallet does

It opens settled notes with ordinary exits, and revokes only the other keys. An honest operator then pays in one step, as
before, and a claim is needed only for a note that moved or had not settled.

The wallet used to skip a note that a receipt had spent, and wait for the successor to settle. That gives the operator a
second way to stay ahead: a fresh fill every ten minutes keeps the newest note unsettled for as long as the links last.
It now revokes both keys at once. That shows no balances, which was the reason for skipping.

It remembers a key, a salt and a count for each chain that it signs, about 50 bytes, because every link after the first
has a salt that follows from the seed. A refusal or a cancellation does not end a record, as the operator still holds the
signature. Revoking 256 links costs 1.2 million gas.

## From the phrase alone

The first link's salt is random, or an exchange that saw a cancelled order could decrypt a later one on the same note. So
the phrase cannot foresee a first link, and each one that the operator can take costs a round. Three things bound them.

1. Once a round has been outrun, the wallet also revokes the 2,048 keys that follow an order's note. That is about 9
   million gas, so the first round does without.
2. No order of over an hour is signed on the unsettled first fill of another. The first design made such an order wait or
   shortened it, which would break "spend the proceeds at once". Putting a move in between is enough: the move expires
   within minutes, and takes the order behind it along. It costs one fee, and only until the first fill has settled.
3. Expired signatures stay usable until the operator must take in a later inbox entry. Counting the rounds again showed
   `4D` and an hour without such an entry, so the wallet sends one an hour after it starts.

Giving a replacement order the old chain's salts would avoid the move. It was not built, because the wallet tells two
orders' fills apart by their successors.

## Finding parked notes

No batch shows a claim, and a key can be revoked before its note exists. Remembering everyone's revocations would let a
flood add 8,192 entries a block to every wallet. Asking the ledger about every note would link them all. So a scan asks
only about a note whose revocation it saw, or whose parent had a void entry, which is what the owner's own list leaves
behind when a key was revoked early.

## Lateness

Rule P4 lets a batch take only entries that are no later than its own height. So one inbox entry ends any holding back
within `D`, whatever the operator will pay. [binding-receipts.md](binding-receipts.md) has the price.

## What is left

Orders that 0.2.0 signed have a random salt on every link, and its wallet kept only their nullifiers. They can still
cost a round each until they expire.

## Quotes

A maker signs 2,000 quotes a second, which is too many to record, so a wallet that had quoted had only the phrase's bound.

| Option | Judgement |
|---|---|
| The same salts for every quote on a note | One list of keys, but each cancelled price would stay good after a fill |
| Every successor's key follows from the spent key alone | The phrase alone would get `D`. But an exchange that saw one chain could follow that note through its next 256 actions, withdrawals included |
| The wallet grants the quoter so many steps, and renews the grant | A busy quote would wait for the wallet, and stop when the ledger is down |
| **Only a quote's salts lead to the shared keys, and the wallet reads the quoter's record of fills** | Chosen |

A keyed stamp in the salt puts a leg on its note's *ladder*. The successor's key then ignores the salt, while its secret and pad do not. A signature covers the secret,
so a fill still kills every other quote's links. That needs a fresh salt on every link: with an order's fixed later salts, two quotes would meet on one note after two fills.

The wallet records a ladder once, as it lends the note, with the most links that the quoter may sign there. Each fill that it learns of moves the record a step up.
The quoter writes a fill to its record before it signs on the successor, and every command now reads that record from the disk. So an exit knows how far the quotes have
come even if the daemon was killed and the operator hides the fills. That also replaced the handing over of fills in memory.

It costs three things. Ed25519 notes keep key and secret in the same bytes, so a chain that has not started the third rules keeps the old bound. A loss of power can take the last
milliseconds of the record, and that note then has the phrase's bound. And if the daemon dies in the middle of a replacement and the exchange forgets both orders,
their fill is credited to the newer one, as their notes no longer tell them apart.
