# `balance` counted an exit twice

A model that did not write the code found it.

**How it showed.** For three blocks, 100 USDC showed both in the rollup and on the ledger.

**Cause.** Notes were read as of the final block, and accounts at the head.

**Fix.** One call gives the accounts with what the later blocks did to them. Payouts and refunds since the final block are left out, and deposits since then are arriving, whichever device sent them.

**Tests.** `tests/repro/exit_counted_twice.py`.

**Cost.** What a batch pays shows in `ledger_balances`, and can be spent, three blocks later than before.
