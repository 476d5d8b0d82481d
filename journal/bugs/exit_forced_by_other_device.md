# Another device's bot made an exit public

A model found it by quoting from a second device during `exit --wait`.

**How it showed.** With a working operator, the exit withdrew nothing, and demanded every note on the ledger.

**Cause.** The exit waited for a later batch after each move off a shown note, and the bot showed the funds again during each wait. When the time was up, the wallet blamed the operator.

**Fix.** After three waits the exit cancels, moves and withdraws at once, with a warning. It never pays from a shown note. If the time runs out in that race, it stops and demands nothing.

**Test.** `tests/repro/exit_forced_by_other_device.py`.

**Cost.** In that case the withdrawals can share a batch with a move that the bot's exchange recognizes, so that exchange may guess whose they are.

**Open.** A mark that keeps every device's desk off the notes would save the distance too. It needs a way to end when an exit is abandoned, and was not tried.
