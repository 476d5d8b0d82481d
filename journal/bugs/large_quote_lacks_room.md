# A large ask is refused at each setting after a fill

A model found it on real processes, in an unreleased change. Release 0.7.0 does not have it.

**How it showed.** A maker set an ask of 5 GOLD at 2 DAI, of 18 decimals, again after each sale. Every other setting was refused, and ended the quote.

**Cause.** [The room of a sale](../unjudged-fills.md) is a whole slot for such a total, and the move that brought more funds left the proceeds in the note.

**Fix and cost.** They are those of [`full_note_ends_quote`](full_note_ends_quote.md).

**Test.** `large_quote_lacks_room.py`.
