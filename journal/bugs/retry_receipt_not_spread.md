# Other gateways were not told of a receipt that was first given to a resend

A model that did not write the code found it on real processes. If a gateway or leader dies before an action is answered, its only receipt is the one for a resend or a `Lookup`.
No other gateway was told of that one, so [a young backup](slow_gateway_misses_backup.md) that lacked it went unnoticed while one gateway was away, and a rival spend got a receipt.

**Cause.** Only the receipts of newly placed actions were spread.

**Fix.** A receipt for a resend or a `Lookup` is spread too, unless the replica already tells of a later one.

**Test.** `gateways_are_told_of_a_receipt_that_a_leader_has_given_only_to_a_resend_or_a_lookup`.

**Cost.** One more receipt is decoded for each that is given again.

**What remains.** A follower that answers a `Lookup` tells gateways of that receipt only once it leads.
