# `withdraw` without `--to` paid the first account

A model that did not write the code found it.

**How it showed.** A failed `withdraw --to` the first account was rerun without `--to`, and paid that account.

**Cause.** The allowance for the default of release 0.3.0 applied to every request.

**Fix.** It applies only to a request that has already paid, may have, or has an outcome. So no payment starts under the old default.

**Tests.** `tests/repro/fresh_payee_ignored.py`.

**Cost.** Such a rerun of a finished withdrawal repeats its outcome, with the true payee, where other terms would fail.
