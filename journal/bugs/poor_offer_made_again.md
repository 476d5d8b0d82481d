# A copied folder repeated an offer that had no FEE for a move

A model found it by reading. A script showed it.

**How it showed.** A wallet with no FEE offered 100 USDC under a request id. The offer was taken, a copy of the folder made it again, and 200 USDC were sold.

**Cause.** Other folders [find an offer](copied_folder_orders_again.md) by the move that makes its note. A wallet that could not pay for one signed on the note that it had.

**Fix.** Under a request id, such an offer is refused.

**Test.** `tests/repro/poor_offer_made_again.py`.

**Cost.** A daemon needs 0.0008 FEE to make an offer, as all its calls have ids. It can still buy FEE with an order, or by accepting an offer.
