# A refused ledger transaction can take effect later

A model found it by reading.

**Cause.** A transaction has no expiry. It stays good until another takes its nonce, which the wallet sees to and other clients may not.

**Open.** No fix was tried. It needs a new format of transaction.

**Test.** `a_refused_transaction_never_takes_effect` is expected to fail.
