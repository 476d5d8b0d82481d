# Another device's `revoke` missed the offer of a wallet with no FEE

A model that tested the release found it. `tests/repro/revoke_misses_unmarked_offer.py` shows it.

**Cause.** Other devices know an offer's note by the mark on the move that made it. A wallet that cannot pay for a move signs on an unmarked note.

**Fix.** `revoke` also spends each unmarked note that holds too little FEE for that move.

**Cost.** A fee for each such note. With no FEE at all, `revoke` is refused, where it used to say that no offer is open.

[Other offers had no mark either](revoke_misses_offer_of_all_fee.md).
