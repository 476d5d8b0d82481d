# A refusal spent a wallet's last fee

A model that tested [the fix for refusals](refused_withdrawal_paid_by_standby.md) found it. No release had it.

**How it showed.** A wallet had the FEE for one action. Its named withdrawal was refused, and a plain one then was too.

**Cause.** A named withdrawal needs two fees, and the bar for its refusal took the only one.

**Fix.** No move bars a request that is short of fee tokens. Such a withdrawal is `failed`, and keeps its id.

**Test.** `tests/repro/last_fee_burnt_by_refusal.py`.

**Cost.** None.
