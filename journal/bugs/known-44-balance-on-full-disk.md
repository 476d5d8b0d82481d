# A wallet on a full disk showed no balance

A model that did not write the code found it.

**How it showed.** `balance` failed at its first save.

**Cause.** Every catch-up had to be saved.

**Fix.** A command that only reads warns and goes on when it cannot save what it could learn again. Whatever it has to send is still saved first, so it fails if a transaction must be sent again.

**Tests.** `tests/repro/balance_on_full_disk.py`.

**Cost.** Nothing measurable.
