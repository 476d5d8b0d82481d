# A sound order is called invalid when the fee falls

A model found it on real processes, in release 0.7.0.

**How it showed.** An order with a move was on its way as a lower fee started. It was `refused` as `invalid_order`, and used its request id up.

**Cause.** The move executes at the lower fee, and so makes another note than the order names. That was declined as a mismatch, which is final.

**Fix.** If such a move was signed for another fee, the decline is `FeeChanged`. The call then fails, and can be repeated with the same id. The desk does not yet sign it again by itself.

**Test.** `fee_fall_calls_orders_invalid.py`.
