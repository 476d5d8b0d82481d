# Create opened another tab's wallet

A model found this in 0.7.0. With two tabs open, the owner confirmed 24 new words in the second, which then showed the first tab's wallet. The words restored nothing of a deposit.

**Cause.** After any failure the gate looked at the browser's storage again, and that look joined a tab that had the wallet. The error went to a part of the page that was then hidden.

**Fix.** Looking and joining are separate, and a failed opening only looks. The module says when it has stored the new wallet, so the page says either that or that the words belong to no wallet here. Joining then takes a press. The cost is that a creation which fails for the network must go on through Restore.

**Test.** `tests/repro/new_phrase_opens_other_wallet.py`.
