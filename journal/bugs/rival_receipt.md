# A rival spend was answered with the other's receipt

**Found by.** A model that did not write the code.

**How it showed.** Two different withdrawals of one note, with the same salt, amount and payee, both got the receipt of the first.

**Cause.** A retry was told without its last leg's successor, which depends on the fee. The order's digest stood in for it, but a short leg posts none.

**Fix.** Every leg is compared whole. If they differ, the action is filled again under the spender's fee, and compared once more.

**Tests.** `a_rival_spend_under_the_same_salt_is_no_retry_and_a_retry_at_another_fee_is`, and `rival_receipt.py`.

**Cost.** A rival spend is executed once more.

**What remains.** A refused resend also bars a rival with the same key, salt and expiry. That refusal is final and moves nothing, and old logs replay only with the stored names as they are.
