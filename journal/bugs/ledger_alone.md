# With `--ledger` alone, a wallet still called the exchange

Found by a model, testing the released code on real processes.

**How it showed.** `balance`, `history` and `orders` signed in to the exchange of an open order.

**Cause.** Every exchange that an open order remembered was visited.

**Fix.** None is, if the command was given no gateway and no exchange.

**Tests.** `tests/repro/ledger_alone.py`.

**Cost.** Such a command shows orders as last known.
