# Commands and the daemon's calls on the desk

A model wrote this. Nothing here was timed.

**The problem.** Each order call of the daemon opened the wallet under the folder's lock, so it queued behind withdrawals with no deadline
(`tests/repro/late_market_order.py`). A cancel avoided that with a second path, which had a report of its own for when the ledger was down.

**What was chosen.** Commands and calls read their terms in `order_terms.rs`, ask `Trader`, and turn the outcome into rows in `trading.rs`. They differ only in how
they come by the desk.

| Who | Waits for |
|---|---|
| The daemon's order calls | Nothing. The daemon tells the desk of each final block |
| `buy`, `sell`, `replace` and `orders` beside a daemon | The ledger's terms, but not the folder |
| The same without a daemon | The folder and a full catch-up. The deadline counts from its end |
| `book`, `markets` | The ledger's terms |
| `cancel` | The ledger for a second, and then it goes by the terms that the folder keeps |
| `cancel --hard` | [All that `buy` does](bugs/hard_cancel_waits_for_ledger.md), but its orders leave the book after a second |

**Weighed and dropped.**

- A command without a daemon could skip the catch-up when the folder is busy. But only a folder that has caught up finds an order that another device placed under
  the same request id, so it could trade twice.
- A command's deadline could count from the start of its process. Typing a passphrase or scanning a long chain would then fail every immediate order.
- A stop could take a slippage. Its worst price is signed when it is placed, so that would count from today's price and not from the stop's, which few would expect.
  It needs a price instead.
- The feed's `exchange` could have become a list. It stays a truth value, so that bots keep working, and `silent_exchanges` has the names.
