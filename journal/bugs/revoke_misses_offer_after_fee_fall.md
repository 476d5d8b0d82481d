# A revocation missed an offer after a fall of the fee

A model found it with two devices and a wallet that had little FEE.

**How it showed.** `revoke` was done on the second device, and the first device's offer was then taken.

**Cause.** An offer stands on an unmarked note if that cannot pay for a move. Other devices judged this by today's fee.

**Fix.** They judge it by the highest fee that the chain has had.

**Test.** `tests/repro/revoke_misses_offer_after_fee_fall.py`.

**Cost.** After a fall of the fee, `revoke` can spend a few more notes that back no offer.
