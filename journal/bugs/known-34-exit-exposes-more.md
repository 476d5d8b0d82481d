# `exit` exposed more than it had to

**Found by.** A model, by reading.

**Cause.** It always demanded the notes in public, and paid the account that had deposited.

**Fix.** It withdraws first if the operator works. A demand is sent by an account of its own, and pays that, [even in a flood](known-21-flood-of-exits.md).

**Tests.** `an_exit_withdraws_if_it_can_and_never_names_the_account_that_deposited`.

**Cost.** An exit first tries the operator for up to a minute. A forced one still shows its notes, as the ledger must know what to pay.
