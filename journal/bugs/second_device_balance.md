# A deposit vanished from another device's `balance`

A model that did not write the code found it.

**How it showed.** Until a deposit was final, a second device counted it nowhere. A transfer from a fresh account to the first was counted twice.

**Cause.** Notes were read as of the final block, and accounts at the head. Only the folder's own transactions were laid over them.

**Fix.** One call gives the accounts with what the later blocks did to them. Payouts and refunds since the final block are left out, and deposits since then are arriving, whichever device sent them. `balance --wait` and `exit --wait` wait for those deposits. The same call has the latest senders, so a fresh account that another device has used is read too.

**Tests.** `tests/repro/second_device_balance.py`.

**Cost.** Nothing measurable.
