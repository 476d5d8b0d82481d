# A partly filled sale cannot be replaced with its first amount

A model found it on real processes, in an unreleased change. Release 0.7.0 does not have it.

**How it showed.** An order for 5 GOLD at 2 DAI, of 18 decimals, had sold 0.5. A `replace` with an amount of 5 was refused, as a slot might overflow. The old order stayed.

**Cause.** The replacement needed more funds, and also [the room of a sale](../unjudged-fills.md). One move cannot bring funds and take proceeds away, and only quotes took two.

**Fix.** The replacement waits while the old order is signed again, with a move that takes its proceeds away.

**Cost.** One more move and round trip, only if the note lacks both. An order that fills again in between is emptied again, until the call's deadline.

**Tests.** `larger_replace_lacks_room.py`, and `a_replacement_gets_both_the_funds_and_the_room_that_it_lacks` in the order simulator.
