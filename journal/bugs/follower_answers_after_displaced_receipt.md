# Followers called a note unspent after the leader had named the loss of its receipt

A model that did not write the code found it on real processes. Three sequencers went back to a young backup while the gateway that knew was paused, and another trade took the lost receipt's place.
Once that gateway was back, the status named the loss. But `Lookup` said "unspent" for the note that the receipt had spent.

**Cause.** Only the leader compared a shown receipt with its log. It then gave no answer, so the gateway asked a follower.

**Fix.** A follower compares too, while it holds the gateway's call. Before it notes a loss it catches up with the leader and looks again, because a state from before a rebuild has other actions in the places of later receipts, and a loss once noted is not taken back.

**Test.** `a_receipt_whose_place_a_rival_has_taken_stops_trading_and_the_rival_still_settles` now also asks each replica alone.

**Cost.** Each call from a gateway costs a follower one look-up. Until the rebuild, followers are not ready either, as with any other old backup.

**Tried first.** The follower caught up before every comparison, which cost a call to the leader each time. On that build simulator seed 1467 broke `CapacityIsUsed`, as seeds of [an open bug](known-61-simulator-seeds.md) do.
It passes with the present form, but only because its trace is another: that bug is not mended.

**What remains.** A follower that the gateway cannot reach is not shown the receipt, and still answers other gateways.
