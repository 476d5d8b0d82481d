# An offer that a higher fee had ended came back when the fee fell

**Found by.** A model, on real processes.

**How it showed.** `accept` was refused after a rise, and the same offer was taken at its old price after a fall.

**Cause.** An offer states only its greatest fee, so the operator could not tell one from before the rise from one after the fall.

**Fix.** The seal also holds the final height at which the offer was made. A gateway declines it if a fee that it would not pay has been in force since. A retry still gets its receipt.

**Tests.** `an_offer_that_a_higher_fee_ended_stays_ended_when_the_fee_falls`, and the script `fee_change`.

**Cost.** Four bytes in each offer. Offers that earlier releases made have no height, and behave as they did.

The signature does not cover the height, so a dishonest gateway could still fill the offer within its terms. The wallet therefore keeps it listed, and its funds set aside, until it expires or is revoked.
