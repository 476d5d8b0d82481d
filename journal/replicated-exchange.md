# A replicated exchange, and an honest book

## The problem

Tried as its users would try it, release 0.2.0 gave these wrong answers:

| Steps | Got |
|---|---|
| The exchange returns with an old disk | Cancelled orders came back, and filled. A filled order read "cancelled, filled 0" |
| With 1 FEE, sell 5 ETH. Buy 0.01 26 times, then 0.1 | Nothing traded, though the ask was shown. A limit buy then left bid 2500, ask 2000 |
| 150 asks of 10 at 1000, and a buy of 1,500 at 2000 | It stopped at 1,280 and rested. The next seller, who asked 1000, was paid 2000 |
| 30,000 small asks, and 200 buys of one link that match none | Every market stalled for 7 s, for free |
| Restart on a full disk | It advised emptying the data directory |

The first and last came from the exchange's own journal. The middle three have one cause: the second half of a chain had a
least fill, so an order could be shown and yet be passed over.

## Replication

The engine was already a pure function of its commands, so it became a state machine on the shared replication layer, and
its journal went. Signatures and notes are checked only on the leader, before the log. Time enters the log with each entry,
and only steps forward count, so a clock that is set back makes no order live longer.

A match is sent only after a majority has the command that made it. A new leader therefore finds the same matches
unanswered, sends them again, and gets the same receipts. The operator's answer is logged before traders hear of it. That
puts two commits in a fill's path, where 0.2.0 had one sync.

## No order is passed over

Every link now takes any size, and each meeting of two orders makes a fill or ends one of them. That alone keeps the book
uncrossed and the work in proportion to what happens. The price is that dust can use up a chain while its owner is away.
Each such fill costs the taker a fee, the order ends with a reason, and `Renew` continues it. This replaces "Least fills"
in [exchange.md](exchange.md).

A refused match used to stop all markets until everything in flight was answered. Each market now has its own matches in
flight, and drains by itself. Later links are checked by the operator and no longer on the engine's thread. A bad one can be
reached only through a fill that its signer pays for, and it holds up one market.

## The old books

An old log holds commands and the operator's answers, but not the matches. So it can be read only by matching exactly as
0.2.0 did, and a frozen copy of that engine is kept for the purpose, about 800 lines. Asking operators to stop the exchange
cleanly first would have needed none of it, but a book that was left by a crash must open too.

## When the fee falls

A swap's second leg pays the rest of whatever the flat fee is when it arrives. If the fee has fallen meanwhile, that leg's
new note is not the one that the engine expected. The leader now compares each receipt with the legs that it worked out,
and asks the operator for the real ones if they differ.
