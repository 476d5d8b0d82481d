# A lying gateway made `revoke --all` leave an offer open

A model that tested the release found it. `tests/repro/revoke_all_believes_gateway.py` shows it.

**Cause.** The gateway said that a final deposit had not been taken in, and hid another device's offer on it. The wallet skipped such notes, on that unsigned word.

**Fix.** It spends the other notes, waits up to 15 s for the deposit, and spends that too. Otherwise it does not say `done`.

**Cost.** `revoke --all` cannot finish while the operator is behind with a final deposit of the wallet's.
