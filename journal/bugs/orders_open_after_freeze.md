# Orders and quotes stayed `open` after a freeze

Found by a model that tested the real programs.

**Cause.** Only a spent note or an expiry ended an order, and a frozen rollup spends no note.

**Fix.** An exchange that sees the freeze ends every order with the cause `frozen`. A wallet does the same for itself, in case the exchange is gone.

**Tests.** `a_freeze_ends_every_order`, and on real processes `an_operator_that_gives_receipts_and_settles_none_puts_an_exit_off_only_until_their_deadline`.

**Cost.** A new ending.
