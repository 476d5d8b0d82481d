# Showing a size

A language model designed and built this. A second one read the privacy argument against the book's code, and found no leak beyond those that are listed.

## The problem

Release 0.6.0 showed two prices and no size. In a trial, a market order for 500 ETH bought 98.8, and nothing could have warned its owner. Real depth is no answer, as each change of it is a fill's amount.
So a maker may name a size. It must outlast a failover, cost nothing to other orders, and reveal nothing else of who traded, what or how much.

## Where the size lives

Only the last option was built.

| Option | Why not |
|---|---|
| A message to the exchange's leader | A command's order rests while its wallet is closed, so nobody would tell the next leader |
| In the ticket for orders, and in each `Set` for quotes | A quote could change it without a signature. But that is a second mechanism on the busiest message, it lets a mandate's thief publish any size, and it invites a size that follows the position |
| A request that the log stores beside the row | It is a new input of the table, and a replacement would need a second one, with a visible gap between them |
| **In the ticket, for every kind of order** | A quote that changes its size is a new order, which costs a signature and its place |

The ticket is in the log, in each member's book and in the rows that the owner's other devices list. So failovers, restarts and backups needed no code.

A ticket's hash is signed, and a call's hash tells a repeat from a reuse of its id, so neither may change for an order with no size. The field is therefore left out when it is empty, and otherwise stands behind a byte that no earlier release wrote there (`market/src/extension.rs`).
An order with no size sends and stores no byte more. In memory a ticket has 8 bytes more, and a market's prices 32. The book tests one word of the ticket when an order moves, and looks in an empty map when it reads a best price.

Wallets cannot see the format level, but the seventh rules imply level 3. So the desk fails a size under older rules, before it signs. An exchange below level 3 rejects such a ticket as malformed, as 0.6.0 does, since even a decline would put it into the log.
A stream gets sizes only if it asks for them, because a program that was written for 0.6.0's messages could not decode them.

## The privacy argument

An onlooker gets, for each side, the best price and one sum. The claim is that this is a function of three things alone: which confirmed orders stand, their prices, and their tickets' `show`.
`book/src/sizes.rs` is given only a ticket and a price, and a message is sent only if its contents have changed. So two histories look the same if the same orders stand in them at the same times, whatever they have traded. A fill that leaves an order standing sends nothing, and one that ends it sends what a cancel would.

Each of these would have broken that:

| Way to a leak | What is done |
|---|---|
| Capping the size at what is left | It is never capped, so it is no guarantee |
| The desk signs a row anew to spend its proceeds, which shows that it has traded. The sum could dip or double meanwhile | The new ticket copies the size. It counts only once confirmed, in the entry that ends the old row, and also while it waits in line behind a taker |
| `replace`, or a quote's next setting, with an amount below the size. Lowering the size would show the rest, and refusing would make the bot do so | The size stays. It is held to the amount only when it is first chosen |
| An exchange that checks the size against the amount | It cannot, as a row that is signed anew rightly has less. Anyone could get round it by that way too |
| An unconfirmed order, which may be false and is free | It does not count, and a false taker's fills take no maker off the book |
| Separate sums for orders that name the market either way round | There is one sum, given in both assets. Its rounding can still hint at the naming, as a price's own fraction does |
| Sizes below the best price | They are not given out |

What remains is the maker's choice, and `docs/security.md` lists it:

- An order's arrival and end can be seen, even among others at its price. The sum's steps give each order's size.
- The end looks like a cancel, but other knowledge may tell them apart. A maker that never cancels, a quiet chain, or a quote that comes back at once makes a fill likely. The guess is then that at least the shown size has traded at that price, with unknown takers.
- If so, the hidden orders ahead of it at that price have gone too. The onlooker does not learn that there were any.
- A hidden order that is alone at the best price can be seen to show nothing.
- After a failover, an order's size is back at once and a quote's when it is stated, which tells the two apart. So do their prices.
- A row that is signed anew with no other order at its price can make that price waver while it is in line, as in 0.6.0. Its size then goes and comes with the price.

The exchange and the sequencers learn nothing new, since they see the whole ticket. Nothing of it reaches the ledger or the candles.

## What a false size can do

A client of one's own can show any size on the least order. That misleads takers, but each of their orders still has its own limit, and nothing in the venue acts on a size: stops, slippage and matching read only prices.
Sums are kept in 128 bits and capped when they are given out, so no size can stop an exchange.

## Tests

The book's tests compare all that an onlooker is told when an order is cancelled with what it is told when the order is traded away. The order simulator watches a size at every step while its order trades and is signed anew six times.
`tests/repro/shown_sizes.py` does so on real processes and kills the leader, and `shown_size_needs_upgrade.py` starts from 0.6.0.
