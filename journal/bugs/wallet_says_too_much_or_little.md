# Three small faults of wallet commands

A model found each by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A `new` that could not print left a wallet whose phrase nobody had seen | It stored first, and no command shows a phrase | A file marks the phrase as unshown, and a rerun prints it | `tests/repro/wallet_says_too_much_or_little.py` |
| `deposit --wait` with `--ledger` alone said `usable` | That only repeated the flag | It is false if the operator was not asked | The same |
| `transfer` and `deposit` were refused though a fresh account could pay | The first account had the funds and no gas | The others are tried without it | `a_fresh_account_pays_if_the_first_has_the_funds_and_no_gas` |
