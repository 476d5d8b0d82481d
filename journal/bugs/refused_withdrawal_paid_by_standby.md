# Another folder paid a refused request

A model showed it. [An earlier entry](known-8-copied-folder.md) had left it open.

**How it showed.** A withdrawal was refused for lack of funds, and was later made under a new id. A second folder repeated both ids, and paid the refused one.

**Cause.** Only the refusing folder knew of the refusal.

**Fix.** The wallet says `refused` for a named withdrawal, offer, transfer or deposit only once it has [barred the id](../paying-once.md) where a payment would take effect. If it cannot, the outcome is
`failed`, or `unknown` if another folder may be paying.

**Tests.** `tests/repro/refused_withdrawal_paid_by_standby.py` and `refused_payment_binds_one_folder.py`.

**Cost.** A refused withdrawal or offer with an id pays for one move. A named withdrawal from a wallet with no FEE is now `failed`, and so is a withdrawal or an offer that meets a cause which passes.
