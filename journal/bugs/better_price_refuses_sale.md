# A sale is refused because the bid is better than its limit

A model found it on real processes, in release 0.7.0.

**How it showed.** A wallet with 15 DAI, of 18 decimals, sold 1 GOLD with a limit of 3 to a bid of 4. Each attempt was refused.

**Cause.** The desk asked for room only at the limit, and the fill overflowed the note.

**Fix.** The desk asks for the room of [`full_note_probes_size`](full_note_probes_size.md), and a replacement first moves its proceeds out if it lacks that.

**What remains.** A sale stops early if it would bring in over 2^63 units and over twice its total. [A `replace`](larger_replace_lacks_room.md) or [a quote](full_note_ends_quote.md) that needs both more funds and more room takes two moves.

**Test.** `better_price_refuses_sale.py`.
