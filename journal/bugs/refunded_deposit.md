# A refunded deposit was called tradable

A model that did not write the code found it.

**How it showed.** A freeze refunded a deposit, and a rerun of `deposit --wait` said that it could be traded.

**Cause.** The wallet forgot a deposit once it was final, and took "no longer queued" for "taken in".

**Fix.** Deposits are followed until a batch has them. After a freeze, the intent counts only the notes that settled, and is refused if none did.

**Tests.** `tests/repro/refunded_deposit.py`.

**Cost.** Nothing measurable.
