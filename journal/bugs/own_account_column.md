# `own_account` was false between the trader's own accounts

A model that did not write the code found it.

**How it showed.** A withdrawal to an earlier fresh account and a transfer to the first were listed as paid away.

**Cause.** Only the first account and the withdrawal's own fresh one were known.

**Fix.** The payee is compared with all of the wallet's accounts. Both rows of a transfer between them are marked.

**Tests.** `tests/repro/own_account_column.py`.

**Cost.** Nothing measurable.
