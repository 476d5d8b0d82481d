# Another device's `revoke` missed an offer of nearly all FEE

A model found it by reading [another fix](revoke_misses_unmarked_offer.md).

**How it showed.** A wallet with 1 FEE offered 0.9996. `revoke` on its other device was `done`, and the offer was then taken.

**Cause.** The maker and `revoke` had different rules for which notes can back an offer with no mark. An offer could also stand on a note that was marked for an order.

**Fix.** They share one rule. An offer stands on a note that was marked for an offer, or on one with too little FEE for that move, and `revoke` spends both kinds. Any other offer is refused before it pays anything.

**Tests.** `tests/repro/revoke_misses_offer_of_all_fee.py`. When the whole sum is refused, it now offers the most that is allowed.

**Cost.** An offer of FEE must leave 0.0008 for its move. Offers that earlier releases made in this way end only with `revoke --all`.

**What would not do.** Any note with FEE could back such an offer, so to allow it `revoke` would have to spend every note each time.
