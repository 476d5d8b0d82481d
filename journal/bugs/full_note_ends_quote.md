# A quote stops trading when its proceeds fill its note

A model found it on real processes, while it checked what [the room of a sale](../unjudged-fills.md) costs a maker.

**How it showed.** A maker set an ask again after each partial sale for DAI, of 18 decimals. In release 0.7.0 the ninth purchase found nothing. With the greater room, the fifth did.

**Cause.** A replacement never looked at its note's room. A move that brought a quote more funds left its proceeds there, so its next row was declined.

**Fix.** Such a quote is first signed for what it holds, with a move that takes the proceeds away. Its next row then gets the funds.

**Cost.** One more move and round trip, only for a note that is nearly full.

**Test.** `full_note_ends_quote.py`.
